extends SceneTree
## Plays in a running demo, and ends with status 1 if any promise is broken. godot/check runs it.
##
## Its arguments are the demo's address, how many bots it has, where to save a picture,
## the `quayside` program, and the demo's cluster.toml.

## It is there only so that a check that fails also ends.
const PATIENCE_SECONDS := 240
const SIGNALS := "joined queued accepted refused person friend cue left turned_away ended"

var site := OS.get_cmdline_user_args()[0]
var bots := int(OS.get_cmdline_user_args()[1])
var picture := OS.get_cmdline_user_args()[2]
var program := OS.get_cmdline_user_args()[3]
var config := OS.get_cmdline_user_args()[4]
var failures := 0
## Each signal so far, as its name and then its arguments.
var heard: Array[Array] = []


## A game's own script on the node must not keep the client from running.
class Scripted:
	extends QuaysideClient

	## When a game reads the view and acts: once in each frame.
	signal processed

	func _process(_seconds: float) -> void:
		processed.emit()


func _initialize() -> void:
	Engine.max_fps = 60
	create_timer(PATIENCE_SECONDS).timeout.connect(give_up)
	await process_frame
	var client := Scripted.new()
	root.add_child(client)
	for name in SIGNALS.split(" "):
		client.connect(name, func(first = null, second = null) -> void: heard.append([name, first, second]))
	await check_admissions(client)
	await check_playing(client)
	await check_mistakes(client)
	await check_show(client)
	await check_leaving(client)
	await check_doors(client)
	await check_renewal(client)
	client.free()
	await check_example()
	print("%d failed" % failures)
	# The example is still in the venue, so the engine quits under a client's running threads.
	quit(mini(failures, 1))


func check_admissions(client: QuaysideClient) -> void:
	refuses(client, client.act({}), "has not joined")
	refuses(client, client.join({}), "no `gates`")
	refuses(client, client.join({gates = ["127.0.0.1:1"]}), "no `ticket`")
	refuses(client, client.join({gates = 7, ticket = "t"}), "`gates` must be an array")
	var admission := await admit({number = 1})
	refuses(client, client.join(admission.merged({certificates = ["zz"]}, true)), "SHA-256")
	expect(client.get_body(0).is_empty() and is_nan(client.floor_under(Vector3.ZERO)), "nothing is drawn yet")
	var parts: PackedStringArray = admission.ticket.split(".")
	parts[2] = (await admit({number = 2})).ticket.get_slice(".", 2)
	client.join(admission.merged({ticket = ".".join(parts)}, true))
	var why: String = (await next("ended"))[1]
	expect("ticket" in why, "a forged ticket ends the session: " + why)


func check_playing(client: Scripted) -> void:
	# At the back of the plaza, where nobody pushes. It queues, as a cluster that is short of cores shuts its doors.
	expect(
		client.join(await admit({number = 1, name = "Zoë", area = [4, 100, 8, 104]}), true),
		"it starts to join"
	)
	client.watch(true)
	var body: int = (await next("joined"))[1]
	await until(func() -> bool: return client.get_body_count() > bots and client.get_ground().has_surface())
	expect(body != 0 and client.get_body(0).id == body, "the player has joined, and their body is first")
	var layers := range(client.get_body_count()).map(func(nth: int) -> int: return client.get_body(nth).layer)
	expect(layers.count(0) == 1 and layers.has(1) and layers.has(2), "the crowd is both near and far")

	for way: Vector3 in [Vector3.RIGHT, Vector3.BACK]:
		await until_still(client)
		await client.processed
		var before := feet(client)
		var request := client.act({velocity = way * 1.4, jump = true})
		await client.processed
		var step := feet(client) - before
		expect(step.dot(way) > 0 and step.y > 0, "a step and a jump show in the next frame: %s" % step)
		var answer := await answer_to(request)
		expect(answer[0] == "accepted" and absf(answer[2] - client.get_tick()) < 90, "it is %s" % [answer])
		await until(func() -> bool: return (feet(client) - before).dot(way) > 1)
		client.act({})
		await until_still(client)
		var ahead: Vector3 = -client.get_body(0).transform.basis.z.normalized()
		expect(ahead.dot(way) > 0.99, "after a metre the player stops, and still looks that way")
	expect(
		client.floor_under(feet(client)) == feet(client).y, "the player is on the floor: %s" % feet(client)
	)

	var tick := client.get_tick()
	paused = true
	await until(func() -> bool: return client.get_tick() > tick + 5)
	paused = false


func check_mistakes(client: QuaysideClient) -> void:
	refuses(client, client.act({speed = 1}), "no `speed`")
	refuses(client, client.act({velocity = Vector2.RIGHT}), "`velocity` must be a Vector3")
	refuses(client, client.act({velocity = Vector3.RIGHT * 5}), "up to 4 m/s")
	refuses(client, client.act({velocity = Vector3(NAN, 0, 0)}), "up to 4 m/s")
	refuses(client, client.act({stance = 3}), "WALK, PRESS or SURF")
	refuses(client, client.act({emote = 257}), "`emote` cannot be 257")
	refuses(client, client.say(0), "from 1 to 65535")
	refuses(client, client.say(65537), "`word` cannot be 65537")
	refuses(client, client.who(-1), "`body` cannot be -1")
	refuses(client, client.number_of(""), "1 to 255 bytes")
	refuses(client, client.follow(range(9)), "At most 8")
	refuses(client, client.watch(true, Vector3.ZERO, 50), "from 100 to 300")
	refuses(client, client.renew({}), "connect to `renewal_needed`")
	expect(client.get_body(-1).is_empty() and client.get_body(1 << 40).is_empty(), "no such body is given")
	var answer := await answer_to(client.act({stance = QuaysideClient.PRESS, emote = 1}))
	expect(answer[0] == "accepted" and client.error == "", "after all those an input is still accepted")


func check_show(client: QuaysideClient) -> void:
	var body: int = client.get_body(0).id
	var me: Dictionary = (await answer_to(client.who(body)))[2]
	expect(me.name == "Zoë" and me.body == body, "`who` gives a name")
	var own_id := str((1 << 32) + 1)
	expect((await answer_to(client.number_of(own_id)))[2] == me.player, "`number_of` gives a player's number")
	client.follow([me.player])
	expect(await next("friend") == ["friend", me.player, body], "a followed player's body is told")
	expect((await next("cue"))[1].topic != "", "the show's cues are heard")
	expect((await answer_to(client.say(1)))[0] == "accepted", "a word to the rules is accepted")
	var stage := Vector3(100, 2, -5)
	expect(
		client.floor_under(stage) == 2 and "stage" in client.zones_at(stage),
		"the stage is a floor and a zone"
	)
	var is_under := func(block: AABB) -> bool: return block.has_point(stage + Vector3.DOWN)
	expect(
		client.get_blocks().any(is_under) and client.get_ground().grow(3).has_point(stage), "it is a block"
	)
	await until(func() -> bool: return client.get_board().size() == 256)
	var streams := func(nth: int) -> bool: return client.get_sample(client.get_body(nth).id).size() == 16
	await until(func() -> bool: return range(client.get_body_count()).any(streams))


func check_leaving(client: QuaysideClient) -> void:
	var body: int = client.get_body(0).id
	var admission := await admit({number = 1})
	client.left.connect(client.join.bind(admission, true), CONNECT_ONE_SHOT)
	client.leave()
	refuses(client, client.act({}), "session is over")
	await next("left")
	expect((await next("joined"))[1] != body, "a handler of `left` joins again, with a new body")


func check_doors(client: QuaysideClient) -> void:
	quayside("operate close-doors")
	var admission := await admit({number = 3})
	client.join(admission)
	var why: String = (await next("turned_away"))[1]
	expect("closed" in why, "at closed doors a player is turned away: " + why)
	heard.clear()
	client.join(admission, true)
	expect((await next("queued"))[1] == 1, "or is first in the queue")
	quayside("operate open-doors")
	await next("joined")


## A performer is shown out when their ticket expires, unless it has been renewed.
func check_renewal(client: QuaysideClient) -> void:
	var ticket := "ticket --admission --player singer --role performer --valid-s "
	var renew := func() -> void: client.renew(JSON.parse_string(quayside(ticket + "3600")))
	client.renewal_needed.connect(renew)
	client.join(JSON.parse_string(quayside(ticket + "10")), true)
	await next("joined")
	await create_timer(15).timeout
	var request := client.act({})
	expect(request and (await answer_to(request))[0] == "accepted", "a renewed ticket outlasts the first")


func check_example() -> void:
	var game: Node = load("res://example/walk.tscn").instantiate()
	root.add_child(game)
	var client: QuaysideClient = game.client
	var crowd: QuaysideCrowd = game.get_node("Crowd")
	await until(func() -> bool: return crowd.multimesh.visible_instance_count > bots)
	var before := feet(client)
	Input.action_press("ui_down")
	await until(func() -> bool: return feet(client).z < before.z - 2)
	Input.action_release("ui_down")
	await RenderingServer.frame_post_draw
	var last := client.get_body_count() - 1
	var drawn := crowd.multimesh.get_instance_transform(last)
	expect(drawn.is_equal_approx(client.get_body(last).transform), "the example walks, and places each body")

	var image := root.get_texture().get_image()
	image.save_png(picture)
	var gold := 0
	var blue := 0
	for y in image.get_height():
		for x in image.get_width():
			var pixel := image.get_pixel(x, y)
			gold += int(pixel.r > pixel.b + 0.3)
			blue += int(pixel.b > pixel.r + 0.3)
	expect(gold > 100 and blue > 5 * gold, "the player is drawn in %d pixels, the crowd in %d" % [gold, blue])

	await print_cost(crowd)
	# No such crowd fits in a local cluster, so most of this buffer is blank.
	crowd.multimesh.instance_count = 40_000
	await print_cost(crowd)


func print_cost(crowd: QuaysideCrowd) -> void:
	var costs: Array[int] = []
	for frame in 31:
		await process_frame
		var began := Time.get_ticks_usec()
		crowd.client.notification(Node.NOTIFICATION_INTERNAL_PROCESS)
		crowd._process(0)
		costs.append(Time.get_ticks_usec() - began)
	costs.sort()
	var counts := [crowd.client.get_body_count(), crowd.multimesh.instance_count, costs[15] / 1000.0]
	print("%d bodies in a buffer for %d: %.3f ms a frame on the game's thread" % counts)


func give_up() -> void:
	print("FAILED: it waited in vain. These signals were never looked at: ", heard)
	quit(2)


func expect(is_so: bool, promise: String) -> void:
	print("ok: " if is_so else "FAILED: ", promise)
	failures += int(not is_so)


func refuses(client: QuaysideClient, result: Variant, words: String) -> void:
	expect(not result and words in client.error, "a call is refused: " + client.error)


func until(is_so: Callable) -> void:
	while not is_so.call():
		await process_frame


func until_still(client: QuaysideClient) -> void:
	var before := Vector3.INF
	while feet(client) != before:
		before = feet(client)
		await create_timer(0.5).timeout


func take(is_it: Callable) -> Array:
	await until(func() -> bool: return heard.any(is_it))
	return heard.pop_at(heard.find_custom(is_it))


func next(name: String) -> Array:
	return await take(func(it: Array) -> bool: return it[0] == name)


func answer_to(request: int) -> Array:
	return await take(
		func(it: Array) -> bool: return it[0] in ["accepted", "refused", "person"] and it[1] == request
	)


func quayside(command: String) -> String:
	var words := command.split(" ")
	var said := []
	var arguments := PackedStringArray([words[0], "--config", config]) + words.slice(1)
	expect(OS.execute(program, arguments, said) == 0, "quayside " + command)
	return said[0]


func feet(client: QuaysideClient) -> Vector3:
	return client.get_body(0).transform.origin


func admit(wishes: Dictionary) -> Dictionary:
	var login := HTTPRequest.new()
	root.add_child(login)
	login.request(site + "/api/admission", [], HTTPClient.METHOD_POST, JSON.stringify(wishes))
	var reply: Array = await login.request_completed
	login.queue_free()
	return JSON.parse_string(reply[3].get_string_from_utf8())
