package ledgerapi

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/ledger"
)

// Register adds the service to a node's server, with the checks that need a request's bytes.
func Register(server grpc.ServiceRegistrar, s *Service) {
	desc := api.Ledger_ServiceDesc
	desc.Methods = slices.Clone(desc.Methods)
	for i, method := range desc.Methods {
		desc.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(srv, ctx, func(into any) error { return receive(ctx, decode, into) }, intercept)
		}
	}
	server.RegisterService(&desc, s)
}

// receive names the error of a request that no node will ever read. Callers repeat an error with no name.
func receive(ctx context.Context, decode func(any) error, into any) error {
	if req, ok := into.(request); ok {
		into = zeroKeeping{req}
	}
	err := decode(into)
	if bad, ok := errors.AsType[*rpc.BadRequestError](err); ok {
		return named(ctx, fmt.Errorf("%w: %w", ledger.ErrInvalid, bad))
	}
	return err
}

// request is one that names a merchant.
type request interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	GetMerchant() *api.Merchant
}

// The field numbers of a request's merchant, and of the merchant's number.
const merchantField, numberField protowire.Number = 1, 2

// zeroKeeping decodes a request without losing the difference between a merchant number that
// was sent as 0 and one that was not sent. Making the field optional would do that too, but
// would change its type in every Go program that calls the service.
type zeroKeeping struct{ request }

func (r zeroKeeping) UnmarshalVT(data []byte) error {
	if err := r.request.UnmarshalVT(data); err != nil {
		return err
	}
	m := r.GetMerchant()
	if m == nil || m.Number != 0 || m.Name != "" {
		return nil
	}
	for merchant := range valuesOf(data, merchantField) {
		fields, _ := protowire.ConsumeBytes(merchant)
		for range valuesOf(fields, numberField) {
			m.NumberIsZero = true
		}
	}
	return nil
}

// valuesOf yields each encoded value that a message has for a field.
func valuesOf(message []byte, field protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := message; ; {
			number, _, size := protowire.ConsumeField(rest)
			if size < 0 {
				return
			}
			_, _, tagSize := protowire.ConsumeTag(rest)
			if number == field && !yield(rest[tagSize:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// merchantOf refuses a merchant with no number, which would otherwise be merchant 0.
func merchantOf(m *api.Merchant) (ledger.Merchant, error) {
	switch {
	case m.GetName() != "":
		named, err := ledger.ParseMerchant(m.Name)
		if err == nil && (m.Region != "" || m.Number != 0 || m.NumberIsZero) && named != (ledger.Merchant{Region: m.Region, Number: m.Number}) {
			err = fmt.Errorf("%w: the name %.200q is not that of the region and the number: give only the name", ledger.ErrInvalid, m.Name)
		}
		return named, err
	case m.GetNumber() == 0 && !m.GetNumberIsZero():
		return ledger.Merchant{}, fmt.Errorf("%w: the call has no merchant number: for merchant 0, set number_is_zero", ledger.ErrInvalid)
	case m.Number != 0 && m.NumberIsZero:
		return ledger.Merchant{}, fmt.Errorf("%w: number_is_zero is set, but the number is %d", ledger.ErrInvalid, m.Number)
	}
	return ledger.Merchant{Region: m.Region, Number: m.Number}, nil
}

// Merchant returns the message that names m.
func Merchant(m ledger.Merchant) *api.Merchant {
	message := &api.Merchant{Region: m.Region, Number: m.Number, NumberIsZero: m.Number == 0}
	if account.IsNamed(m.Region, m.Number) {
		message.Name = m.Name()
	}
	return message
}
