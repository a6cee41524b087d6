package replica

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// annexTag opens a field that api.Range never uses, and that release 0.2 therefore passes over.
var annexTag = protowire.AppendTag(nil, 175, protowire.BytesType)

// EncodeAnnexed is EncodeDescriptor with more data in front, unless annex is empty. It
// extends a message that release 0.2 must still read, and that has no other room to grow.
func EncodeAnnexed(d *ranges.Descriptor, annex []byte) []byte {
	if len(annex) == 0 {
		return EncodeDescriptor(d)
	}
	return slices.Concat(annexTag, wire.AppendBytes(nil, annex), EncodeDescriptor(d))
}

// DecodeAnnexed is the inverse of EncodeAnnexed.
func DecodeAnnexed(data []byte) (d *ranges.Descriptor, annex wire.Reader, err error) {
	data, found := bytes.CutPrefix(data, annexTag)
	r := wire.NewReader(data)
	if found {
		annex = wire.NewReader(r.Bytes())
	}
	d, err = DecodeDescriptor(r.Rest())
	return d, annex, cmp.Or(r.Err(), err)
}
