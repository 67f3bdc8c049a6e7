# Some paths were not padded, and the padding's test could pass without it

**Found by** a language model that reviewed the node. Real and unknown accounts differ by about a microsecond of work.

**Cause.** A start that waited for capacity, and each of the three reads of a pull from the peers, came before or outside the padding. Both give unlimited
samples. The only test required a millisecond of a real round trip, which a busy machine takes anyway.

**Fix.** Those four reads are padded, and so is a first evaluation whose sync ends within the millisecond.

**Cost.** Up to 4.5 ms for a request with `sync`, and up to 1.5 ms for a login on a very fast disk.

**Tests.** `login::padding` runs in the simulator, where work takes no time and the padding is set to 30 ms. It counts the paddings of each path exactly.

**What remains.** A read that takes longer than the millisecond shows its excess. A first evaluation is padded after its sync and not before, because a delay
there would move all evaluations out of the overload control's passes; an account gives only its guess limit of such samples. A request's effect on concurrent
ones cannot be padded. None of these was measured. No fixed padding covers a read of unbounded length, and
`known_issue_read_that_is_longer_than_the_padding_hides_whether_the_account_exists` shows that with a slow simulated read. The other two have no test, because the simulator has no processor time.
