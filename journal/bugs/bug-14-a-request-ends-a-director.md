# Bug 14: one request with a made-up token ended a director

**How it showed.** A `PUT /venue` or `PUT /set-list` of 13 kB, with any word as its token, ended the director that read it. A console tried the next director, and so ended all three.
48 bodies full of flaws took a director to 3.1 GB.

**Cause.** Only the log knows the stewards, so the director parsed each body before the token had been checked. TOML may nest 80 tables under keys of 80 parts, which overflowed the stack.

**Fix.** Every call begins by asking the log who the caller is (`api::relay`), and nothing is parsed until it has said. TOML is parsed for the operator alone, one body at a time, on a stack
that holds the deepest document. A console passes on no body before the log has vouched for its sender.

**Tests.** `nothing_is_parsed_for_a_stranger_and_no_toml_for_a_steward` and `the_deepest_toml_does_not_end_the_process`.

**Cost.** One more commit for each call. While the log is silent, a malformed request gets 503 and not 400.

**Review.** A review sent 15 deep, huge or senseless bodies to eight calls, as a stranger, a steward and the operator. Each got an answer, and no process ended.
