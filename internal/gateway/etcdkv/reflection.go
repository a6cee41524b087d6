package etcdkv

import (
	"path"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// Descriptors is the registry for gRPC reflection on a server with etcd's services.
// etcd registers its files under bare names and imports them by longer paths, so
// with the usual registry a tool could describe neither them nor the whole server.
type Descriptors struct{ *protoregistry.Files }

// FindFileByPath also finds etcd's files by the paths that import them.
func (d Descriptors) FindFileByPath(name string) (protoreflect.FileDescriptor, error) {
	if !strings.HasPrefix(name, "etcd/api/") {
		return d.Files.FindFileByPath(name)
	}
	file, err := d.Files.FindFileByPath(path.Base(name))
	if err != nil {
		return nil, err
	}
	return renamed{file, name}, nil
}

type renamed struct {
	protoreflect.FileDescriptor
	path string
}

func (r renamed) Path() string { return r.path }
