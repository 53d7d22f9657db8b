openapi: 3.1.0
info:
  title: Quayside's API for operators and stewards
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    Every director serves this at its `monitor` address, over TLS with a certificate from the cluster's own authority
    (keys/authority.pem). Any of them will do. A console serves it too. See docs/api.md.

    An action is answered once the log has committed it, and is recorded with who asked for it, even if they may not.
    A call that was held up never undoes one that was confirmed meanwhile, and a read is never older than a confirmed call.
    After a 503 or a lost connection an action may or may not have happened: send it again, to any director, with the same
    `Idempotency-Key`. For at least 30 seconds that gets the first answer, and has no second effect.

    While no shard or archive can write to its disk, nothing is confirmed. An action then gets a 503 that says "in force, but
    not confirmed", and a read that may show such an action has its usual content with the status 203.

    Stewards may make every GET, and the calls that are tagged `stewards`. The rest is the operator's.
servers:
  - url: https://{director}/api/v1
    variables: { director: { default: "127.0.0.1:7401" } }
security: [{ token: [] }]
tags: [{ name: stewards }, { name: operator }]
paths:
  /me:
    get:
      tags: [stewards]
      operationId: me
      summary: Whose token this is
      responses:
        "200":
          description: The name that the caller's actions are recorded under
          content:
            application/json:
              schema:
                type: object
                required: [name, operator, cluster]
                properties:
                  name: { type: string }
                  operator: { type: boolean }
                  cluster: { $ref: "#/components/schemas/Cluster" }
        default: { $ref: "#/components/responses/Refusal" }
  /players:
    get:
      tags: [stewards]
      operationId: findPlayers
      summary: Find players who have a body in the venue. Give one of the first four parameters, or none to list everyone by `number`. The search is recorded
      parameters:
        - { name: name, in: query, description: "Any part of it, in either case", schema: { type: string } }
        - { name: player, in: query, schema: { $ref: "#/components/schemas/PlayerId" } }
        - { name: number, in: query, schema: { $ref: "#/components/schemas/PlayerNumber" } }
        - { name: body, in: query, schema: { type: integer } }
        - { name: from, in: query, description: The first `number` to list, schema: { $ref: "#/components/schemas/PlayerNumber" } }
      responses:
        "200":
          description: At most 50, those with exactly that name first. A page of the list has up to 1,000
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Player" } }
        default: { $ref: "#/components/responses/Refusal" }
  /players/{player}/remove:
    parameters: [$ref: "#/components/parameters/Player", $ref: "#/components/parameters/Key"]
    post:
      tags: [stewards]
      operationId: removePlayer
      summary: End the player's session and take their body out. They may join again
      requestBody: { $ref: "#/components/requestBodies/Reason" }
      responses: &acted
        "200":
          description: It is in the log
          content: { application/json: { schema: { $ref: "#/components/schemas/Record" } } }
        default: { $ref: "#/components/responses/Refusal" }
  /players/{player}/move:
    parameters: [$ref: "#/components/parameters/Player", $ref: "#/components/parameters/Key"]
    post:
      tags: [stewards]
      operationId: movePlayer
      summary: Put the player's body in a zone, or within half a metre of a point. It is eased in as a joiner is
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to]
              additionalProperties: false
              properties:
                to:
                  oneOf:
                    - { type: string, description: A zone's name }
                    - { type: array, items: { type: number }, minItems: 2, maxItems: 3, description: "x and y in metres, and the floor's height if not the lowest" }
                reason: { type: string, description: For the record. At most 200 bytes }
      responses: *acted
  /bans:
    get:
      tags: [stewards]
      operationId: listBans
      summary: The calls that banned those who are banned, by their `number`
      parameters:
        - { name: from, in: query, description: The first `number` to list, schema: { $ref: "#/components/schemas/PlayerNumber" } }
      responses: &records
        "200":
          description: At most 1,000
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Record" } }
        default: { $ref: "#/components/responses/Refusal" }
  /bans/{player}:
    parameters: [$ref: "#/components/parameters/Player", $ref: "#/components/parameters/Key"]
    put:
      tags: [stewards]
      operationId: ban
      summary: Remove the player if they are inside, and refuse every ticket of theirs. At most 50,000 are banned at once
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                reason: { $ref: "#/components/schemas/Line", description: For the record. The player is not shown it }
                message: { $ref: "#/components/schemas/Line", description: "For the player to read, now and whenever they try to join" }
      responses: *acted
    delete:
      tags: [stewards]
      operationId: unban
      summary: Let the player in again
      responses: *acted
  /events:
    get:
      tags: [stewards]
      operationId: readEvents
      summary: The feed of final facts, in one order, a few seconds behind the show
      parameters:
        - { name: after, in: query, description: "An event's `cursor`, or a page's `next`. Without it the feed begins where history does", schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
      responses:
        "200":
          description: A page. It may be empty though there is `more`
          content:
            application/json:
              schema:
                type: object
                required: [events, next, more]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
                  next: { type: string }
                  more: { type: boolean }
        "410":
          description: History lacks what follows the cursor. To accept that, go on from `next`
          content:
            application/json:
              schema:
                type: object
                required: [gap, next]
                properties: { gap: { type: string, description: The reason }, next: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }
  /calls:
    get:
      tags: [stewards]
      operationId: listCalls
      summary: The latest actions, newest first. History has them all
      parameters:
        - { name: all, in: query, description: "With any value: up to 5,120 of them", schema: { type: string } }
      responses: *records
  /stewards:
    get:
      tags: [stewards]
      operationId: listStewards
      summary: Who the stewards are
      responses:
        "200":
          description: Their names
          content: { application/json: { schema: { type: array, items: { type: string } } } }
        default: { $ref: "#/components/responses/Refusal" }
  /stewards/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string, pattern: "^[A-Za-z0-9_.@-]{1,32}$" } }
      - $ref: "#/components/parameters/Key"
    put:
      tags: [operator]
      operationId: appoint
      summary: Make a steward, or give one a new token. The token is yours to make, from 128 random bits or more
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [token_sha256]
              additionalProperties: false
              properties: { token_sha256: { type: string, pattern: "^[0-9a-fA-F]{64}$" } }
      responses: *acted
    delete:
      tags: [operator]
      operationId: dismiss
      summary: Make a steward's token worthless, at once
      responses: *acted
  /doors:
    parameters: [$ref: "#/components/parameters/Key"]
    get:
      tags: [stewards]
      operationId: getDoors
      summary: Whether a newcomer with a good ticket would get in, and if not, why
      responses:
        "200":
          description: As of now
          content: { application/json: { schema: { $ref: "#/components/schemas/Doors" } } }
        default: { $ref: "#/components/responses/Refusal" }
    put:
      tags: [operator]
      operationId: setDoors
      summary: Refuse newcomers, or let them in again. Those who are inside stay
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [closed]
              additionalProperties: false
              properties: { closed: { type: boolean } }
      responses: *acted
  /queue:
    parameters: [$ref: "#/components/parameters/Key"]
    get:
      tags: [stewards]
      operationId: getQueue
      summary: How many wait to get in, and how fast they do
      responses:
        "200":
          description: As of now
          content:
            application/json:
              schema:
                type: object
                required: [waiting, longest, rate_per_s, admitted_per_s, first_has_waited_s, words]
                properties:
                  waiting: { type: integer }
                  longest: { type: integer, description: Anyone beyond so many is refused }
                  rate_per_s: { type: [integer, "null"] }
                  admitted_per_s: { type: number, description: "Out of the queue, over about the last minute" }
                  first_has_waited_s: { type: [integer, "null"] }
                  words: { type: string }
        default: { $ref: "#/components/responses/Refusal" }
    put:
      tags: [operator]
      operationId: setQueueRate
      summary: Hold newcomers to so many a second, or with null let in as many as there is room for
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rate_per_s]
              additionalProperties: false
              properties: { rate_per_s: { type: [integer, "null"], minimum: 1 } }
      responses: *acted
  /venue:
    get:
      tags: [stewards]
      operationId: getVenue
      summary: The venue's size, blocks and zones
      responses:
        "200":
          description: A venue file without [baked], and the version to give with a change to it
          content:
            application/json:
              schema:
                type: object
                required: [version, toml]
                properties: { version: { type: string }, toml: { type: string } }
        default: { $ref: "#/components/responses/Refusal" }
    put:
      tags: [operator]
      operationId: setVenue
      summary: Replace the venue with one of the same size
      description: |
        Read it, change it, and send it back with the version that was read. If somebody else has changed it meanwhile, the
        answer is 412. With no version it is 428, unless the log knows that no call has ever changed the venue.
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: version, in: query, description: "That of the venue which this one was made from", schema: { type: string } }
      requestBody:
        required: true
        content: { application/toml: { schema: { type: string, description: "A whole venue file in UTF-8. It is refused if leaving out `zones` or `blocks` would change them" } } }
      responses: *acted
  /ticket-keys:
    get:
      tags: [stewards]
      operationId: listTicketKeys
      summary: The keys whose tickets are accepted
      responses:
        "200":
          description: Each as 32 bytes in hexadecimal. None if no call has set any, and keys/tickets.pub holds
          content: { application/json: { schema: { type: array, items: { type: string } } } }
        default: { $ref: "#/components/responses/Refusal" }
    put:
      tags: [operator]
      operationId: setTicketKeys
      parameters: [$ref: "#/components/parameters/Key"]
      summary: From now on accept tickets of just these keys, in place of keys/tickets.pub. Those who are seated stay. The answer takes a second
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keys]
              additionalProperties: false
              properties:
                keys: { type: array, minItems: 1, maxItems: 2, items: { type: string, description: An Ed25519 public key as PEM } }
      responses: *acted
  /cues:
    get:
      tags: [stewards]
      operationId: listCues
      summary: The cues that hold or are still to come, and how far the set list has got
      responses:
        "200":
          description: As of the last sealed tick, which began about a tenth of a second ago
          content: { application/json: { schema: { $ref: "#/components/schemas/Programme" } } }
        default: { $ref: "#/components/responses/Refusal" }
    post:
      tags: [operator]
      operationId: giveCue
      summary: Send every player a small message for a given tick. See docs/cues.md. One that takes the show off air is answered once the store has it, or with 503 after 8 s
      description: A cue whose topic begins with `rules.` is refused with 409 while the show's own rules are absent or halted or too many cues wait for them, and with 400 if they would trap on it
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [topic]
              additionalProperties: false
              properties:
                topic: { type: string, description: 1 to 24 bytes }
                data: { description: "A string is sent as it is, and anything else as JSON. At most 400 bytes" }
                tick: { type: [integer, "null"], description: "From a second to an hour ahead. Without it, in two seconds" }
                for_s: { type: [number, "null"], minimum: 0, description: "How long it holds. Without it, until the next on its topic" }
      responses: *acted
  /rules:
    parameters: [$ref: "#/components/parameters/Key"]
    put:
      tags: [operator]
      operationId: loadRules
      summary: Try a show's own rules, and log them in the place of any others. They take over in two seconds, with the memos and the board as they are
      requestBody:
        required: true
        content: { application/wasm: { schema: { type: string, format: binary } } }
      responses: *acted
    delete:
      tags: [operator]
      operationId: unloadRules
      summary: In two seconds, go on without rules, and forget every memo and the board
      responses: *acted
  /set-list:
    parameters: [$ref: "#/components/parameters/Key", $ref: "#/components/parameters/List"]
    post:
      tags: [operator]
      operationId: startSetList
      summary: Run a set list from its first item. It is refused with 409 if one runs or is paused. Like the calls below, it takes effect in two seconds
      requestBody:
        required: true
        content: { application/toml: { schema: { type: string, description: A set list's file } } }
      responses: *acted
    put:
      tags: [operator]
      operationId: runSetList
      summary: Run a set list from its first item, in place of any that runs. That one's cues end, whatever their topics
      requestBody:
        required: true
        content: { application/toml: { schema: { type: string, description: A set list's file } } }
      responses: *acted
    delete:
      tags: [operator]
      operationId: stopSetList
      summary: End the set list, and its cues that hold
      responses: *acted
  /set-list/pause:
    parameters: [$ref: "#/components/parameters/Key", $ref: "#/components/parameters/List"]
    post:
      tags: [operator]
      operationId: pauseSetList
      summary: Halt the set list, and end its cues that hold
      responses: *acted
  /set-list/resume:
    parameters: [$ref: "#/components/parameters/Key", $ref: "#/components/parameters/List"]
    post:
      tags: [operator]
      operationId: resumeSetList
      summary: Go on from where it was paused, and give those cues again
      responses: *acted
  /set-list/skip:
    parameters: [$ref: "#/components/parameters/Key", $ref: "#/components/parameters/List"]
    post:
      tags: [operator]
      operationId: skipSetList
      summary: Go to the start of the next item
      parameters:
        - name: item
          in: query
          description: Refuse the call unless the list is at this item, as `GET /cues` numbers them
          schema: { type: integer, minimum: 0 }
      responses: *acted
  /notes:
    parameters: [$ref: "#/components/parameters/Key"]
    post:
      tags: [operator]
      operationId: note
      summary: Only put a line in the record, as `operate` does for a drain or a restart
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [text]
              additionalProperties: false
              properties: { text: { $ref: "#/components/schemas/Line" } }
      responses: *acted
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: A steward's token from `quayside operate appoint`, or the operator's pass from `quayside operate pass`
  parameters:
    Player:
      name: player
      in: path
      required: true
      description: Percent-encoded. Or put `-` here and `player=ID` in the query, which also works for the ids `.` and `..`
      schema: { $ref: "#/components/schemas/PlayerId" }
    Key: { name: Idempotency-Key, in: header, description: A random string for each action, schema: { type: string } }
    List: { name: version, in: query, description: "That of the set list which is meant, from `GET /cues`. If another runs, the answer is 412", schema: { type: string } }
  requestBodies:
    Reason:
      description: For the record. The player is not shown it
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties: { reason: { $ref: "#/components/schemas/Line" } }
  responses:
    Refusal:
      description: |
        Nothing has changed, unless it is a 503. 400: the request is wrong. 401: the token is unknown. 403: it is not
        the operator's, or was sent without TLS. 404: no such call, player or steward. 409: a list is full, a token or
        key is in use, or the call was held up and would undo a later one. 412: the venue has changed, or another set list runs. 413: the body is too large. 428: a venue names no version. 503: the log did not answer in 3 s, or stewards are making too many calls.
      content: { text/plain: { schema: { type: string, description: A sentence that says what to do } } }
  schemas:
    Doors:
      type: object
      required: [open, obstacles, words]
      properties:
        open: { type: boolean, description: There is no obstacle }
        obstacles: { type: array, items: { enum: [closed, full, overloaded, overloaded_gate, no_gate, queue, waiting, no_ground, full_area, rules_full] } }
        words: { type: string, description: The same as a sentence }
    PlayerNumber: { type: string, pattern: "^[0-9]{1,20}$", description: What other players know a player by }
    PlayerId: { type: string, minLength: 1, maxLength: 255, description: "The `sub` of the player's ticket, of at most 255 bytes. It is not markup" }
    Line: { type: string, maxLength: 200, description: One line of at most 200 bytes }
    Cluster:
      type: [string, "null"]
      description: >-
        The cluster's name, in hex. Under one name a body id belongs to one player for good. A restore, an upgrade or a
        move of the disks draws another. It is null only in a director's first moments
    Player:
      type: object
      required: [player, number, body, name, since, cluster]
      properties:
        cluster: { $ref: "#/components/schemas/Cluster" }
        player: { $ref: "#/components/schemas/PlayerId" }
        number: { $ref: "#/components/schemas/PlayerNumber" }
        body: { type: integer }
        name: { type: string, description: "From the ticket, or empty. It is not markup" }
        since: { type: integer, description: The tick in which the body joined }
    Event:
      type: object
      required: [cursor, tick, time_ms, kind]
      properties:
        cursor: { type: string }
        tick: { type: integer }
        time_ms: { type: [integer, "null"], description: "Since 1970, by the venue's clock" }
        kind: { type: string, description: "joined, left, call, left_zone, entered_zone, generation or show. Pass over any other" }
        body: { type: integer }
        player: { type: [string, "null"] }
        number: { type: [string, "null"] }
        name: { type: string }
        role: { type: string }
        zone: { type: string }
        call: { $ref: "#/components/schemas/Record" }
        generation: { type: integer }
        account: { type: string }
        event: { type: integer, description: "What the show's own rules have emitted" }
    Programme:
      type: object
      required: [tick, cues, set_list]
      properties:
        tick: { type: integer }
        cues:
          type: array
          items:
            type: object
            required: [number, tick, ends, topic, data, performer]
            properties:
              number: { type: integer }
              tick: { type: integer }
              ends: { type: integer, description: "The tick in which it runs out, or the next on its topic starts" }
              topic: { type: string }
              data: { type: string }
              performer: { type: [integer, "null"], description: The body of the performer who gave it }
        set_list:
          type: [object, "null"]
          required: [items, item, position_s, paused, version]
          properties:
            items:
              type: array
              items: { type: object, required: [title, length_s], properties: { title: { type: string }, length_s: { type: number } } }
            item: { type: integer, description: Counted from 0 }
            position_s: { type: number, description: Below 0 while that item is still to start }
            paused: { type: boolean }
            version: { type: string, description: "Tells this run from any other, of the same file too" }
    Record:
      type: object
      required: [tick, by, action, player, number, body, name, refused]
      properties:
        tick: { type: integer, description: The tick whose events hold the call }
        by: { type: string, description: "`operator`, or a steward's name" }
        action: { type: string, description: In words }
        player: { type: [string, "null"], description: The player's id }
        number: { type: [string, "null"], description: What other players know them by }
        body: { type: [integer, "null"], description: "The player's, if they had one" }
        name: { type: string, description: "Of a player who is removed or banned, if it is known, and else empty. It is not markup" }
        cue:
          type: [object, "null"]
          description: The cue that it gave
          required: [number, tick]
          properties: { number: { type: integer }, tick: { type: integer } }
        doors:
          description: Only in the answer to PUT /doors. It is as of now, also for a retry, and null if the log has not said
          oneOf: [{ $ref: "#/components/schemas/Doors" }, { type: "null" }]
        refused: { type: [string, "null"], description: Why it changed nothing }
