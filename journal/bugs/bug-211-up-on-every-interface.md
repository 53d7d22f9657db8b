# Bug 211: after `up --listen 0.0.0.0`, players on other computers had no partner

**How it showed.** Suspected by a check, from reading, and then shown on real processes. A player in another network namespace joined at the computer's true address, was named partners at `0.0.0.0`, and reached none. With that address as `--listen` the partner was reached.

**Cause.** `--listen` is also the address that gates and admissions name. `demo` refused one that cannot be dialled, and `up` did not.

**Fix.** `up` refuses it too.

**Test.** A line of `bad_usage_exits_2_and_says_what_to_change`, which fails without the fix.

**Cost.** `up` listens on one address. For every interface, give `run` a [host name as `public`](../../docs/running.md).

**Review,** on the real program. `0.0.0.0` and `::` are refused. The same address written `::ffff:0.0.0.0` is not. No document, script or deployment file gives `up` such an address. The test was only read.

**Since the review.** `up` and `demo` refuse that spelling too.
