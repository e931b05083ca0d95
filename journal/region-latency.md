# Latency across three regions

## Emulating regions

Proxies in the process of `dev` or `bench` delay each connection between two regions. A location of the archive is a directory, so a proxy cannot
delay it. The options were an S3 server for each region (a dependency that a user of `dev` lacks), renaming the directory (an error at once, whereas a lost
region is silent), and a delay in the node's own calls. The last was chosen: `link_files` name two files with the condition of each direction.
