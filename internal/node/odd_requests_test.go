package node

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"tallybrook.example/leasekeeper/api"
)

// oddValues returns values at the edges of a field's type.
func oddValues(field protoreflect.FieldDescriptor, depth int) (values []protoreflect.Value) {
	add := func(all ...any) {
		for _, v := range all {
			values = append(values, protoreflect.ValueOf(v))
		}
	}
	switch field.Kind() {
	case protoreflect.EnumKind:
		add(protoreflect.EnumNumber(-1), protoreflect.EnumNumber(field.Enum().Values().Len()), protoreflect.EnumNumber(math.MaxInt32))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		add(int32(math.MinInt32), int32(math.MaxInt32))
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		add(int64(math.MinInt64), int64(math.MaxInt64))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		add(uint32(math.MaxUint32))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		add(uint64(math.MaxUint64))
	case protoreflect.DoubleKind:
		add(math.NaN(), math.Inf(-1))
	case protoreflect.BoolKind:
		add(true)
	case protoreflect.StringKind:
		add("}", strings.Repeat("x", 5000))
	case protoreflect.BytesKind:
		add([]byte{0}, []byte(strings.Repeat("\xff", 5000)))
	case protoreflect.MessageKind:
		for _, m := range oddMessages(field.Message(), depth-1) {
			add(m)
		}
	}
	return values
}

// oddMessages returns the empty message, and each one that has a single odd value within depth.
func oddMessages(of protoreflect.MessageDescriptor, depth int) []*dynamicpb.Message {
	messages := []*dynamicpb.Message{dynamicpb.NewMessage(of)}
	for i := 0; i < of.Fields().Len() && depth > 0; i++ {
		field := of.Fields().Get(i)
		if field.IsMap() {
			continue
		}
		for _, v := range oddValues(field, depth) {
			m := dynamicpb.NewMessage(of)
			if field.IsList() {
				m.Mutable(field).List().Append(v)
			} else {
				m.Set(field, v)
			}
			messages = append(messages, m)
		}
	}
	return messages
}

// callOnce sends one message to a method of any kind, and waits briefly for one answer.
func callOnce(ctx context.Context, conn *grpc.ClientConn, method protoreflect.MethodDescriptor, req proto.Message) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	name := "/" + string(method.Parent().FullName()) + "/" + string(method.Name())
	if stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name); err == nil {
		_, _, _ = stream.SendMsg(req), stream.CloseSend(), stream.RecvMsg(new(emptypb.Empty))
	}
}

// publicMethods lists those of our own API and of etcd's, so that a new one is tested unasked.
func publicMethods() (methods []protoreflect.MethodDescriptor) {
	for _, pkg := range []protoreflect.FullName{"leasekeeper.v1", "etcdserverpb"} {
		protoregistry.GlobalFiles.RangeFilesByPackage(pkg, func(file protoreflect.FileDescriptor) bool {
			for i := range file.Services().Len() {
				list := file.Services().Get(i).Methods()
				for j := range list.Len() {
					methods = append(methods, list.Get(j))
				}
			}
			return true
		})
	}
	return methods
}

// The nodes are in this process, so one that panics ends the test.
func TestNoOddRequestEndsANode(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	conn := nodes[0].conn()
	for _, req := range []*api.RangesRequest{{Space: math.MaxInt32}, {Space: -1}, {Filter: 99}} {
		if _, err := api.NewAdminClient(conn).Ranges(t.Context(), req); status.Code(err) != codes.InvalidArgument {
			t.Errorf("%v got %v", req, err)
		}
	}
	cluster := value(api.NewKVClient(conn).Locate(t.Context(), &api.LocateRequest{})).ClusterId
	var calls errgroup.Group
	calls.SetLimit(16)
	for _, method := range publicMethods() {
		for _, req := range oddMessages(method.Input(), 4) {
			// These take a request past the first checks of its service.
			for name, v := range map[protoreflect.Name]any{"cluster_id": cluster, "key": []byte("odd")} {
				if field := req.Descriptor().Fields().ByName(name); field != nil && !req.Has(field) {
					req.Set(field, protoreflect.ValueOf(v))
				}
			}
			calls.Go(func() error {
				callOnce(t.Context(), conn, method, req)
				return nil
			})
		}
	}
	must(t, calls.Wait())
	for _, n := range nodes {
		n.awaitPage("/livez", "200 OK")
	}
}
