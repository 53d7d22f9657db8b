class_name QuaysideCrowd
extends MultiMeshInstance3D
## Draws every body that a [QuaysideClient] sees, in one draw call.
##
## A shader's INSTANCE_CUSTOM has a body's id modulo 2048, its flags, its emote,
## and its layer: 0 is the player, 1 is near and 2 is far.

## Room is made for so many bodies at a time.
const GROWTH := 1024
## Above the highest floor, for a body that jumps or surfs.
const HEADROOM_METRES := 100.0

@export var client: QuaysideClient
## One body. Its origin is at the feet, and it looks along -Z.
@export var mesh: Mesh


func _ready() -> void:
	multimesh = MultiMesh.new()
	multimesh.transform_format = MultiMesh.TRANSFORM_3D
	multimesh.use_custom_data = true
	multimesh.mesh = mesh
	multimesh.instance_count = GROWTH
	multimesh.visible_instance_count = 0


func _process(_seconds: float) -> void:
	if client == null:
		return
	var count := client.get_body_count()
	if count > multimesh.instance_count:
		multimesh.instance_count = count + GROWTH
	# Without it the engine would work out the bounds from every body, in every frame.
	multimesh.custom_aabb = client.get_ground().grow(HEADROOM_METRES)
	multimesh.buffer = client.get_instances(multimesh.instance_count)
	multimesh.visible_instance_count = count
