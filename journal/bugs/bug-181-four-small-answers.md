# Bug 181: four small wrong answers of the operator's tools

All were found by a check of those tools, and need no fault. The fixes cost nothing.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A retry under the key `cué-2` gave a second cue | A header that is not ASCII was taken for absent | Its bytes are escaped, at a director and at the console alike | `a_key_that_is_not_ascii_…` |
| `operate find` listed 50 of 60 players, and did not say so | Only the schema told of the limit | It says that there may be more | `a_search_that_may_have_been_cut_short_says_so` |
| A date in a set list's `data` reached players as `{"$__toml_private_datetime": …}` | TOML was read straight into JSON | A date is sent as text. `inf` and `nan`, which became `null`, are refused | `a_date_in_a_set_list_…` |
| `upgrade --shards` exited 0, and the new shards had no keys | `keys` was an absolute path, so they were made in the old folder, which is removed | They are linked into the new one | `new_shards_keep_their_keys_…` |

A fifth was found by reading: `/stewards/ada%40example.com` was refused as a bad name. It is now read as `ada@example.com` (`a_stewards_name_may_be_escaped`).

**Review.** The four cases pass on real processes. The fifth, and the key's way through the console, were only read. No test was eased, and nothing was found.
