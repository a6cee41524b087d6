package account

import "bytes"

// WithoutData returns the start of an entry's value, which reads as the same entry with little or no data.
// It keeps what may be the name of a transfer, and the whole of a value that it cannot read.
func WithoutData(entry []byte) []byte {
	rest, tagged := bytes.CutPrefix(entry, []byte(EntryTag))
	var unused, idBytes int64
	rest, ok := CutNumbers(rest, &unused, &unused, &unused, &unused, &idBytes)
	if !tagged || !ok || idBytes < 0 || idBytes > int64(len(rest)) {
		return entry
	}
	data := rest[idBytes:]
	if _, isLeg := SplitLeg(data); isLeg {
		data = data[TransferNameBytes+len(" "):]
	}
	return entry[:len(entry)-len(data)]
}
