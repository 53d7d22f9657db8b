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
