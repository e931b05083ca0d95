# The author's loop, and resumable files

## The SDK in a new project

The Go module is not published, and a project must build offline.

| Option | Result |
|---|---|
| `replace` to the checkout | An installed binary has no checkout. |
| `vendor/` | `go mod tidy` and `go get` ignore it and ask the network for the module. Not built. |
| `replace` to a copy in the project | Chosen. `go test` and `go mod tidy` pass with `GOPROXY=off` and an empty module cache. |

The copy has the SDK only, so the project cannot import the Go client. `module update-sdk` refreshes it; the guest ABI
changed within the hour, which showed the need.

## Panics and logs

A panic's location is part of its committed message. With `-trimpath` it is a function of the Wasm bytes, so replicas
agree. The SDK recovers a handler's panic and walks the stack. It cannot recover one during initialization or in another
goroutine, so the sandbox takes the first frame outside the runtime from Go's crash report.

`ctx.Log` went to the node's log at the debug level. That exposed patient data to an operator who raised the level, and
gave the author five copies in five files. Messages now have their own file, off by default, and `dev` merges the files by
the invocation's seed. Wrong guess: that queries have no seed. They have a random one, so they need no special case.

The watcher polls the inputs that `go list` names, every 100 ms. One save of the quick start took 2.1 s to build and deploy.

## Command IDs of a file

| Option | Why not |
|---|---|
| Derive the ID from the line's content | A UUIDv7 needs a time, and two equal deposits are two commands. |
| One stored time and seed for the job | A cold start fences every older ID, so all unsent lines would end as `too_old`. So would a job that outlasts the retention. |
| Use the results file as the record | A line in flight at a SIGKILL has no result, and would get a new ID. |

So a log stores each line's ID shortly before it is sent, one sync for up to 1,024 lines, and an orderly stop drops the IDs
that it never sent. The log is beside the input and not the results: another `--results` must not execute anything again.

- A million claims, with three SIGKILLs and one SIGINT: 999,990 accepted, ten bad lines, and 999,990 in the ledgers.
- All nodes killed during 100,000 deposits: 99,360 accepted, 640 `too_old`, and a balance of 99,360. Those 640 need an
  operator's decision, since a cold start cannot prove that they never ran.
- 20,000 invalid lines took 46.7 s: the client reloaded the catalog for each, one after another. Reloading in the
  background lets them share a reload, and they take 0.65 s.
- Of 37 saved forms of a sample file, 27 gave the same result, nine had their bad lines refused, and an empty file
  reported no requests. The refusal of CR line endings did not name the cause, and now does.
- The default concurrency rose from 256 to 1,024. A million claims took 153 and 239 s with 256, 110 and 113 s with 1,024, and
  107 s with 4,096. The runs were on an overloaded machine, and too few to rank 1,024 against 4,096. A larger window also leaves more lines `too_old` after a cold start.

## Following the manual

A test executes the code blocks of the quick start and the module guide. Its first run failed, because `audit verify --result`
also needs `--request`. Eight deliberate mistakes in a new project found one poor message, the panic during initialization.
