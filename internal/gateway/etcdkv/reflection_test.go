package etcdkv

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestEveryImportOfEtcdsServicesIsFound(t *testing.T) {
	for _, name := range protodesc.ToFileDescriptorProto(pb.File_rpc_proto).Dependency {
		file, err := Descriptors{protoregistry.GlobalFiles}.FindFileByPath(name)
		if err != nil || protodesc.ToFileDescriptorProto(file).GetName() != name {
			t.Errorf("%s: got %v, %v", name, file, err)
		}
	}
}
