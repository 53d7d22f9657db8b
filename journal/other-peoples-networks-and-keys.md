# Other people's networks and keys

## The problem

Every test had used IPv4 loopback, keys that our own program wrote, and our own HTTP client. Tried as a new user would, beside OpenSSL, JWT libraries,
IPv6 and a cloud's NAT, d39c311a refused ten ordinary things. These are the choices that mending them took. None is on a tick's path.

## Addresses

Five places looked up a name and kept its lowest address. Now a part listens on every address of its name that its machine has, and whoever dials tries them all.

| Choice | The other option | Why |
|---|---|---|
| A gate has a socket for each family | One IPv6 socket that also takes IPv4 | That cannot serve `localhost`, which is two addresses, and would have moved every IPv4 packet to another path in the kernel |
| A `public` address that the machine lacks means every interface | An error, or obeying `QUAYSIDE_LISTEN` | A name already meant that. The variable names the inner network, where players are not. `up` says so, in case it was a slip |
| Port mappings are in the file, under `listen` | A variable | `run --machine` starts several parts with one environment |
| The Rust client races a gate's addresses, spread over 500 ms | Treating each address as a gate | A player's standby could then be the same gate again, and a named partner has only one name |
| A part dials a name's addresses in turn | Racing them | A silent address costs 250 ms, once for each link, and the mesh keeps one link for a route |

The mesh reports a refused connection as a sign that a part does not run. With several addresses that could be false, so a refusal counts only at the address
that last answered, or once all have refused.

`init` used to write IPv6 addresses without brackets. We meant to add them on reading, but a folder's stamp holds its `inner` host as text, so every folder would have
looked like a copy. Only `public` is mended on reading, and the inner network takes either form.

We ran 20 parts in a network namespace, on one name with a dead and a live IPv4 address, one with a dead IPv4 and a live IPv6 address, and a bare IPv6 address.

| A gate at | Rust | Node | Firefox, WebTransport | Chromium, WebTransport |
|---|---|---|---|---|
| a name with both families; an IPv6 address; `localhost` | joins | joins | opens | opens |
| a translated address and port | joins | joins | opens | opens |
| a name whose first address is dead | joins | joins | opens | refused |

The last is Chromium's own choice, and the page cannot make it for it. `fleet`'s own control messages still use one address of a name.

## Keys and tickets

We had four PEM readers, each strict in another way. All now use the `pem` crate, which finds a block wherever it begins. It silently drops a block that has no end,
which would lose a chain's last certificate, so that is checked.

Tickets stay with `jwt-compact`, under both names of the algorithm. Tickets from jose, PyJWT, joserfc and jwcrypto were each let in by a running cluster. The library
refuses a `cty` other than `json`, and an `nbf` of `null`. Splitting the token ourselves would have cured that, but none of the four writes either unasked.

## WebTransport's drafts

Reports on what Safari needs disagree. [One](https://github.com/quic-go/webtransport-go/issues/355) had it refuse draft 14's `WT_MAX_SESSIONS` unless three settings of flow control came too, and
[another](https://github.com/hyperium/h3/issues/347) found draft 7's setting enough. We send them all, with draft 15's. Chromium and Firefox still connect. **Safari is untried.**

Our HTTP/3 library stops at a `:protocol` of `webtransport-h3`, and keeps its header decoder private. We take that one error as a yes, and so do not see
the path of such a request. A second QPACK decoder seemed worse, on a port that serves one thing.

## Which test guards what

An independent test beside other people's tools found these on d39c311a.

| What failed | Test |
|---|---|
| A zone lost its rule | `a_stage_is_closed_however_its_name_is_spelt`, `rules_are_read_wherever_an_exporter_puts_them`, `the_children_that_a_converter_makes_of_one_object_are_one_zone` |
| Instances were unseen | `every_instance_is_drawn_where_it_is_solid`, `web/test/scenery.test.ts` |
| A KTX2 texture cost all scenery | `a_texture_that_the_page_cannot_show_costs_only_itself_and_is_named` |
| A real certificate was pinned, and the hook misread TOML | `the_hook_installs_a_real_certificate_however_the_file_is_written_and_it_is_not_pinned` |
| IPv6 | `one_port_takes_players_over_ipv4_and_ipv6`, `a_typed_host_becomes_an_address_that_clients_can_dial` |
| Only one address of a name was dialled | `a_gate_is_reached_at_the_last_of_its_addresses_when_the_others_are_silent` |
| NAT | `a_gate_listens_everywhere_unless_its_address_is_one_of_the_machines_own` |
| S3 at `http://` | `a_server_at_an_http_endpoint_is_asked` |
| Strict TLS clients | `certificates_have_the_extensions_that_strict_clients_demand` |
| Pasted keys | `a_pasted_key_is_the_same_key_and_a_wrong_one_says_what_it_is`, `a_pasted_chain_and_key_read_as_the_clean_ones_do` |
| `alg` and `crit` | `a_ticket_is_good_as_any_standard_library_writes_it`, `a_header_that_is_not_understood_is_refused_by_name` |
| An escaped buffer name | `a_buffer_is_found_however_its_name_is_written_and_goes_into_the_scenery` |
| A hash as tools print it | `a_hash_is_read_as_tools_print_it`, `web/client/test/pins.test.ts` |
| A refused ticket gave no reason | `a_refusal_names_the_claim_and_what_it_should_be`, `web/test/ids.test.ts` |
| A small scene took 17 GiB | `too_many_instances_are_refused_by_name_unless_they_are_decor` |
| `bearer`, `HEAD`, `webtransport-h3`, UTF-16 | `nothing_that_a_part_is_sent_lets_it_make_a_call`, `a_page_is_found_as_probes_and_proxies_ask_for_it`, `a_session_is_opened_under_either_name_of_the_protocol`, `a_venue_is_read_as_editors_save_it` |
