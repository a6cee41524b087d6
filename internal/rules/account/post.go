package account

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/api"
)

// Instant is when and for whom an operation runs.
type Instant struct {
	// UnixMilli is the store's clock.
	UnixMilli int64
	// Revision is the one that the operation's writes will have.
	Revision int64
	// Writer stands for the request, and is the same in each of its attempts.
	Writer uint64
	// Books is the range's.
	Books *Books
}

// WriterOf returns the writer that stands for the request with the given ID, or 0 if it has none.
func WriterOf(id *api.RequestID) uint64 {
	if id == nil {
		return 0
	}
	return xxhash.Sum64(id.Nonce) + uint64(id.UnixMilli)<<16
}

// WriterOfPost returns the writer of the post at a position in a request that has the given writer.
func WriterOfPost(p *api.Post, position int, request uint64) uint64 {
	if p.Writer != 0 || request == 0 {
		return p.Writer
	}
	return request + uint64(position)
}

// Post runs op, which has posts and has passed Check. The error is the group's.
//
// lasting reports whether the records of the posts' IDs will give the same answers to any
// later attempt of the request. If not, the caller must remember them under the request's ID.
func Post(g Group, op *api.LedgerOp, at Instant) (_ *api.Posted, lasting bool, _ error) {
	call := op.GetPosts()
	b := book{accountKeys: keysOf(g, op), call: call, at: at}
	if err := b.open(); err != nil {
		return nil, false, err
	}
	out, answers := newPosted(len(call.Posts))
	for i, p := range call.Posts {
		var err error
		var record Stored
		if out.Obstacle, record, err = b.post(p, WriterOfPost(p, i, at.Writer), &answers[i]); err != nil {
			return nil, false, err
		} else if out.Obstacle != api.Obstacle_OBSTACLE_NONE {
			out.Record, out.RecordWriter, out.Writer = bytes.Clone(record.Value), record.Writer, at.Writer
			break
		}
		out.Answers = append(out.Answers, &answers[i])
	}
	out.Written, out.Added, out.Copied, out.Holding = *b.written(), b.added, b.head[CopiedField], b.holding
	// An archived record has no writer. A hold may end, and a repeat is then told so.
	mayLeave := out.Copied > 0 || out.Written >= ArchivedFrom/2
	lasting = out.Obstacle == api.Obstacle_OBSTACLE_NONE && !mayLeave && !b.needsMore
	return out, lasting, b.save()
}

// newPosted returns a result with no answers, and room for them. That takes one allocation for a single post.
func newPosted(posts int) (*api.Posted, []api.FirstAnswer) {
	if posts > 1 {
		return &api.Posted{Answers: make([]*api.FirstAnswer, 0, posts)}, make([]api.FirstAnswer, posts)
	}
	one := new(struct {
		posted  api.Posted
		list    [1]*api.FirstAnswer
		answers [1]api.FirstAnswer
	})
	one.posted.Answers = one.list[:0]
	return &one.posted, one.answers[:]
}

// book is an account's counters during one operation. They are read once and written once, however many posts it has.
type book struct {
	accountKeys
	call *api.Posts
	at   Instant

	head  [HeadFields]int64
	funds [FundsFields]int64
	// exists means that the account had a head, and holding that it has funds.
	exists, holding bool
	// unreadable keeps even a repeat from its answer, and unwritable only a new post.
	unreadable bool
	unwritable api.Obstacle

	// added is what the posts have added to the count of bytes written. Each first answer adds something.
	added int64
	// needsMore means that a repeat of some post could not be answered from its record alone.
	needsMore bool
}

// open reads the counters, and finds what would stop any new post.
func (b *book) open() error {
	head, err := b.Get(b.key(HeadKey, 0))
	if b.exists = head.Exists; err != nil {
		return err
	}
	if head.Exists && !parseCounters(head.Value, b.head[:]) {
		b.unreadable, b.unwritable = !parseCounters(head.Value, b.head[:1]), api.Obstacle_OBSTACLE_FORMAT_1
		b.head = [HeadFields]int64{}
		return nil
	}
	sound, upkeep, checked := true, b.call.Upkeep, [1]int64{}
	if b.holding = b.head[WrittenField] == HoldingMark; b.holding {
		sound, err = b.counters(FundsKey, b.funds[:])
	}
	if sound && err == nil && upkeep.GetChecked() > 0 {
		sound, err = b.counters(CheckedKey, checked[:])
	}
	switch {
	case b.head[PurgedField] > upkeep.GetCopied():
		b.unwritable = api.Obstacle_OBSTACLE_ARCHIVE
	case !sound:
		b.unwritable = api.Obstacle_OBSTACLE_DAMAGE
	case checked[0] < upkeep.GetChecked():
		b.unwritable = api.Obstacle_OBSTACLE_CHECK
	case b.call.BeforeRevision != 0 && b.at.Revision >= b.call.BeforeRevision:
		b.unwritable = api.Obstacle_OBSTACLE_REVISION
	case b.head[WrittenField] == ClosedMark:
		b.unwritable = api.Obstacle_OBSTACLE_CLOSED
	}
	return err
}

func (b *book) save() error {
	if b.added == 0 {
		return nil
	}
	if b.holding {
		if err := b.putCounters(b.key(FundsKey, 0), b.funds[:]...); err != nil {
			return err
		}
	}
	if !b.exists {
		if err := b.Put(b.key(FenceKey, 0), []byte(Fence), 0); err != nil {
			return err
		}
	}
	return b.putCounters(b.key(HeadKey, 0), b.head[:]...)
}

// written returns the count of bytes written.
func (b *book) written() *int64 {
	if b.holding {
		return &b.funds[FundsWrittenField]
	}
	return &b.head[WrittenField]
}

// spendable returns the sum to which floors apply.
func (b *book) spendable() int64 {
	if b.holding {
		return b.funds[AvailableField]
	}
	return b.head[BalanceField]
}

// post fills in p's answer, or else returns its obstacle, and with OBSTACLE_RECORD that record.
func (b *book) post(p *api.Post, writer uint64, answer *api.FirstAnswer) (_ api.Obstacle, record Stored, _ error) {
	if b.unreadable {
		return api.Obstacle_OBSTACLE_DAMAGE, Stored{}, nil // The record in a suspended account may be of a lost entry.
	}
	if len(p.Adjusts) > 0 {
		return b.adjust(p, writer, answer)
	}
	n := b.newPost(p, writer)
	// A leg is stored as a post whose data starts with its transfer's name, so the two can have one digest.
	needsMore := n.isHold() || StartsWithName(p.Data)
	b.needsMore = b.needsMore || needsMore
	first, err := b.Get(n.idKey)
	switch {
	case err != nil:
		return 0, Stored{}, err
	case !first.Exists:
		obstacle, err := b.decide(&n, answer)
		return obstacle, Stored{}, err
	case needsMore || !repeat(first, &n, answer):
		return api.Obstacle_OBSTACLE_RECORD, first, nil
	}
	return api.Obstacle_OBSTACLE_NONE, Stored{}, nil
}

// newPost is a post, a hold or a leg, with what follows from it.
type newPost struct {
	*api.Post
	writer uint64
	idKey  []byte
	// content is the digest that a decline of it has.
	content Digest
	// change is what it adds to the spendable sum, and size to the count of bytes written.
	change, size int64
	// floor is the one that applies, and day the one that its entry is to have. A leg's vote keeps both as judge leaves them.
	floor *int64
	day   int64
	// leg is nil unless it is one.
	leg *api.LegOp
}

func (n *newPost) isHold() bool { return OfHold(n.Post) }

func (b *book) newPost(p *api.Post, writer uint64) newPost {
	if p.HoldMillis == 0 {
		return newPost{Post: p, writer: writer, floor: p.Floor, idKey: b.withID(IDs, p.Id), content: DigestOf(p.Amount, p.Data), change: p.Amount, size: Size(len(p.Id), len(p.Data))}
	}
	size := 2 * Size(len(HoldAnswerNote)+len(p.Id), 0) // That counts the record of its end too.
	return newPost{Post: p, writer: writer, floor: p.Floor, idKey: b.withID(IDs+HoldAnswerNote, p.Id), content: DigestOf(p.Amount, []byte(WordDeclined)), change: -p.Amount, size: size}
}

// repeat answers n from the record of its ID, and reports whether it could read that.
func repeat(first Stored, n *newPost, answer *api.FirstAnswer) bool {
	front := len(first.Value) - len(Digest{})
	if front <= 0 {
		return false
	}
	switch what := first.Value[:front]; string(what) {
	case Declined:
		answer.Verdict = api.Verdict_VERDICT_DECLINED
	case Overflowed:
		answer.Verdict = api.Verdict_VERDICT_OVERFLOWED
	default:
		if rest, ok := CutNumbers(what, &answer.Seq, &answer.Balance); !ok || len(rest) > 0 || answer.Seq > MaxSeq {
			return false
		}
		answer.Repeat = first.Writer == 0 || first.Writer != n.writer
	}
	if Digest(first.Value[front:]) != n.content {
		answer.Verdict, answer.Seq, answer.Balance, answer.Repeat = api.Verdict_VERDICT_CONFLICT, 0, 0, false
	}
	return true
}

// decide gives a post whose ID is unused its first answer. It writes nothing until no obstacle is left.
func (b *book) decide(n *newPost, answer *api.FirstAnswer) (api.Obstacle, error) {
	if n.isHold() && !b.holding {
		if err := b.startFunds(); err != nil {
			return 0, err
		}
	}
	obstacle, err := b.judge(n, answer)
	if err != nil || obstacle != api.Obstacle_OBSTACLE_NONE || answer.Verdict == api.Verdict_VERDICT_PERIOD_CLOSED {
		return obstacle, err
	}
	var refused, today [1]int64
	sound := b.hasRoomFor(n)
	if sound && (n.isHold() || answer.Verdict != api.Verdict_VERDICT_POSTED) {
		sound, err = b.counters(RefusedKey, refused[:])
	}
	if sound && err == nil && n.UnixMilli != nil {
		sound, err = b.counters(TodayKey, today[:])
	}
	if err != nil || !sound {
		return api.Obstacle_OBSTACLE_DAMAGE, err
	}

	// An entry that has its poster's time shows nothing of when it was committed, so it needs the day's mark.
	if day := b.at.UnixMilli / dayMillis; n.UnixMilli != nil && today[0] < day {
		if err := b.markDay(day); err != nil {
			return 0, err
		}
	}
	*b.written() += n.size
	b.added += n.size
	switch {
	case answer.Verdict != api.Verdict_VERDICT_POSTED:
		err = b.refuse(n, answer.Verdict, refused[0])
	case n.isHold():
		err = b.placeHold(n, answer, refused[0])
	default:
		err = b.writeEntry(n, answer)
	}
	return api.Obstacle_OBSTACLE_NONE, err
}

// hasRoomFor reports whether the counters that n raises can be raised.
func (b *book) hasRoomFor(n *newPost) bool {
	return fits(*b.written(), n.size) && 0 <= b.head[SeqField] && b.head[SeqField] < MaxSeq
}

// judge sets the verdict of a post, a hold or a leg whose ID is unused, or returns its obstacle.
func (b *book) judge(n *newPost, answer *api.FirstAnswer) (api.Obstacle, error) {
	upkeep := b.call.Upkeep
	switch {
	case b.unwritable != api.Obstacle_OBSTACLE_NONE:
		return b.unwritable, nil
	case n.isHold() && !b.holding:
		return api.Obstacle_OBSTACLE_NO_FUNDS, nil
	case upkeep == nil && *b.written() >= ArchivedFrom-n.size:
		return api.Obstacle_OBSTACLE_LARGE, nil
	}

	if obstacle := b.date(n, answer); obstacle != api.Obstacle_OBSTACLE_NONE || answer.Verdict != api.Verdict_VERDICT_POSTED {
		return obstacle, nil
	}

	if obstacle, err := b.obey(n); err != nil || obstacle != api.Obstacle_OBSTACLE_NONE {
		return obstacle, err
	}

	// A hold that has expired must not cause a decline, or count towards the limit.
	short, ifExpired := n.floor != nil && sumIsBelow(b.spendable(), n.change, *n.floor), api.Obstacle_OBSTACLE_NONE
	if short && b.holding && upkeep.GetHoldsEnded() < api.HoldsEnded_HOLDS_ENDED_ALL {
		ifExpired = api.Obstacle_OBSTACLE_SHORT
	} else if n.isHold() && upkeep.GetHoldsEnded() < api.HoldsEnded_HOLDS_ENDED_UNCONTESTED && b.tidies(n) {
		ifExpired = api.Obstacle_OBSTACLE_EXPIRED
	}
	if ifExpired != api.Obstacle_OBSTACLE_NONE {
		if expired, err := b.HasAny(b.key(DueHolds, 0), b.numbered(DueHolds, b.at.UnixMilli, ClockDigits, 0)); err != nil || expired {
			return ifExpired, err
		}
	}

	other := b.head[BalanceField]
	if n.isHold() {
		other = b.funds[HeldField]
	}
	switch {
	case short:
		answer.Verdict = api.Verdict_VERDICT_DECLINED
	case !fits(b.spendable(), n.change) || !fits(other, n.Amount):
		answer.Verdict = api.Verdict_VERDICT_OVERFLOWED
	case n.HoldMillis != 0 && b.funds[OpenHoldsField] >= MaxOpenHolds:
		return api.Obstacle_OBSTACLE_TOO_MANY_HOLDS, nil
	}
	return api.Obstacle_OBSTACLE_NONE, nil
}

// fits reports whether a + b fits 64 bits.
func fits(a, b int64) bool { return (a+b > a) == (b > 0) }

// sumIsBelow reports whether a + b < floor, even if the sum does not fit.
func sumIsBelow(a, b, floor int64) bool {
	if !fits(a, b) {
		return b < 0
	}
	return a+b < floor
}

func (b *book) markDay(day int64) error {
	if err := b.putCounters(b.key(TodayKey, 0), day); err != nil {
		return err
	}
	return b.putCounters(b.numbered(DayMarks, day, DayDigits, 0), b.head[SeqField])
}

func (b *book) writeEntry(n *newPost, answer *api.FirstAnswer) error {
	unixMilli, width := b.at.UnixMilli, WidthOfCommit
	if n.UnixMilli != nil {
		unixMilli, width = *n.UnixMilli, WidthOfPoster
	} else if n.leg != nil {
		width = WidthOfLeg
	}
	if err := b.countOn(n.day, n.Amount); err != nil {
		return err
	}
	b.head[SeqField]++
	b.head[BalanceField] += n.Amount
	if b.holding {
		b.funds[AvailableField] += n.Amount
	}
	answer.Seq, answer.Balance = b.head[SeqField], b.head[BalanceField]

	entry := append(b.Room(len(EntryTag)+5*maxNumberBytes+int(n.leg.GetCount())+len(n.Id)+len(n.Data)+annexBytes(n.leg)), EntryTag...)
	entry = append(appendCounters(entry, answer.Balance, DatedFrom+n.day), ' ')
	entry = append(AppendPadded(entry, unixMilli, width), ' ')
	if n.leg != nil {
		entry = appendLegAmount(entry, n.leg)
	} else {
		entry = append(appendCounters(entry, n.Amount), ' ')
	}
	entry = append(appendCounters(entry, int64(len(n.Id))), ' ')
	if err := b.Put(b.numbered(Entries, answer.Seq, SeqDigits, 0), appendData(append(entry, n.Id...), n.Data, n.leg), 0); err != nil {
		return err
	}
	receipt := append(appendCounters(b.Room(2*maxNumberBytes+len(n.content)), answer.Seq, answer.Balance), ' ')
	return b.Put(n.idKey, append(receipt, n.content[:]...), n.writer)
}

// putRefusal stores a record that names no entry.
func (b *book) putRefusal(key []byte, why string, content Digest, writer uint64) error {
	return b.Put(key, append(append(b.Room(len(why)+len(content)), why...), content[:]...), writer)
}

func (b *book) putNote(key []byte, word string) error {
	return b.putRefusal(key, Declined, DigestOf(0, []byte(word)), 0)
}

// refuse records a first answer that makes no entry, so that no other attempt under the ID can apply. refused is the count so far.
func (b *book) refuse(n *newPost, verdict api.Verdict, refused int64) error {
	records, err := b.putDecline(n, verdict)
	if err != nil {
		return err
	}
	return b.putCounters(b.key(RefusedKey, 0), refused+records)
}

// whyOf returns the start of the record of a first answer that makes no entry.
func whyOf(verdict api.Verdict) string {
	if verdict == api.Verdict_VERDICT_OVERFLOWED {
		return Overflowed
	}
	return Declined
}

// putDecline is refuse without the count, to which it returns what is to be added.
func (b *book) putDecline(n *newPost, verdict api.Verdict) (records int64, _ error) {
	switch err := b.putRefusal(n.idKey, whyOf(verdict), n.content, 0); {
	case err != nil:
		return 0, err
	case n.isHold():
		return 2, b.putNote(b.withID(IDs+HoldDeclineNote, n.Id), WordDeclined)
	case n.leg != nil:
		return 2, b.putNote(b.withID(IDs+KindNote, n.Id), WordLeg)
	case StartsWithName(n.Data):
		return 2, b.putNote(b.withID(IDs+KindNote, n.Id), WordPost)
	}
	return 1, nil
}

func (b *book) placeHold(n *newPost, answer *api.FirstAnswer, refused int64) error {
	answer.Held, answer.ExpiresUnixMilli = n.Amount, b.at.UnixMilli+n.HoldMillis
	b.funds[OpenHoldsField]++
	if err := b.storeHold(n.Id, 0, n.Amount, answer.ExpiresUnixMilli); err != nil {
		return err
	}
	if err := b.putRefusal(n.idKey, Declined, DigestOf(n.Amount, []byte(WordOpen)), n.writer); err != nil {
		return err
	}
	return b.putCounters(b.key(RefusedKey, 0), refused+1)
}
