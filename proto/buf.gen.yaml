version: v2
plugins:
  - local: [go, tool, -modfile=../tools/go.mod, protoc-gen-go]
    out: ..
    opt: module=tallybrook.example/leasekeeper
  - local: [go, tool, -modfile=../tools/go.mod, protoc-gen-go-grpc]
    out: ..
    opt: module=tallybrook.example/leasekeeper
  - local: [go, tool, -modfile=../tools/go.mod, protoc-gen-go-vtproto]
    out: ..
    opt:
      - module=tallybrook.example/leasekeeper
      - features=marshal+unmarshal+unmarshal_unsafe+size
