version: v2
plugins:
  - local: .cache/bin/protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: .cache/bin/protoc-gen-go-vtproto
    out: .
    opt: paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size+clone
  - local: .cache/bin/protoc-gen-connect-go
    out: .
    opt: paths=source_relative
