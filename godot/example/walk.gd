extends Node3D
## A whole game: walk with the arrow keys and jump with the space bar, among everyone.

var velocity := Vector3.ZERO

@onready var client: QuaysideClient = $Client


func _ready() -> void:
	var site: String = (Array(OS.get_cmdline_user_args()) + ["http://127.0.0.1:8080"])[0]
	client.ended.connect($Status.set_text)
	client.turned_away.connect(func(why: String, _retry: int) -> void: $Status.text = why)
	$Login.request(site + "/api/admission", [], HTTPClient.METHOD_POST)
	var reply: Array = await $Login.request_completed
	if reply[1] != HTTPClient.RESPONSE_OK:
		$Status.text = "There is no `quayside demo` at %s." % site
	elif client.join(JSON.parse_string(reply[3].get_string_from_utf8()), true):
		client.watch(true)


func _process(_seconds: float) -> void:
	if client.get_body_count() == 0:
		return
	var keys := Input.get_vector("ui_right", "ui_left", "ui_down", "ui_up")
	var wish := Vector3(keys.x, 0, keys.y) * 1.4
	var jump := Input.is_action_just_pressed("ui_accept")
	if (wish != velocity or jump) and client.act({velocity = wish, jump = jump}):
		velocity = wish
	$Camera.position = client.get_body(0).transform.origin + Vector3(0, 6, -9)
	var boxes := client.get_blocks() + [client.get_ground()]
	$Venue.multimesh.instance_count = boxes.size()
	for nth in boxes.size():
		var box := Transform3D(Basis.from_scale(boxes[nth].size.maxf(0.01)), boxes[nth].get_center())
		$Venue.multimesh.set_instance_transform(nth, box)
