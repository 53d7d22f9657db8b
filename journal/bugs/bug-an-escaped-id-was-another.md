# An id that was copied from `operate` named another player

**How it showed.** An id with a character that cannot be seen was shown as `"ada\n"`. Pasted into a shell, that is the five characters `ada\n`, so a ban was confirmed for somebody else.

**Fix.** It is shown as `$'ada\n'`, from which bash and zsh read the id itself. What cannot be seen is given in bytes, since a shell's `\u` depends on the locale.

**Rejected.** Having `operate` unescape its arguments: the escaped form can be another player's id.

**Test.** `a_shell_reads_an_escaped_id_back_as_the_id_itself`.

**Left.** No argument can hold a zero byte. Such an id needs the HTTP API.
