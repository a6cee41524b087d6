package account

import (
	"bytes"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
)

// ArchivedIDs follows REGION/{NNNNNNNN in the key of each ID that has left the key group. The ID ends the key.
const ArchivedIDs = "~id/"

// AppendArchivedID appends the key that id has in the archive of op's account.
func AppendArchivedID(b []byte, op *api.LedgerOp, id []byte) []byte {
	return append(append(append(b, op.Account[:len(op.Account)-len("}")]...), ArchivedIDs...), id...)
}

func checkArchived(group []byte, ids [][]byte) error {
	if len(ids) == 0 || len(ids) > MaxPosts {
		return fmt.Errorf("the call looks for %d IDs, and must for 1 to %d", len(ids), MaxPosts)
	}
	for i, id := range ids {
		if size := len(group) - len("}") + len(ArchivedIDs) + len(id); size > maxKeyBytes {
			return fmt.Errorf("the region and ID make a key of %d bytes, and the limit is %d", size, maxKeyBytes)
		} else if i > 0 && bytes.Compare(ids[i-1], id) > 0 {
			return errors.New("the IDs to look for must be in order")
		}
	}
	return nil
}
