import type { Venue } from "quayside-client";
import {
  ACESFilmicToneMapping,
  Group,
  HalfFloatType,
  Mesh,
  PerspectiveCamera,
  Scene,
  Vector2,
  Vector3,
  WebGLRenderer,
  WebGLRenderTarget,
} from "three";
import { EffectComposer } from "three/addons/postprocessing/EffectComposer.js";
import { OutputPass } from "three/addons/postprocessing/OutputPass.js";
import { RenderPass } from "three/addons/postprocessing/RenderPass.js";
import { UnrealBloomPass } from "three/addons/postprocessing/UnrealBloomPass.js";
import { closing, mix } from "../maths.js";
import type { Person } from "../play/person.js";
import type { World } from "../play/world.js";
import type { Look } from "../ui/controls.js";
import { Crowd } from "./crowd.js";
import { Grounds, HORIZON_METRES } from "./grounds.js";
import { Lamps } from "./lamps.js";
import { Lighting } from "./lighting.js";
import { Quality } from "./quality.js";
import { Stage } from "./stage.js";
import { TerrainView } from "./terrain.js";

/** The camera turns about a point just over the head, and looks this much above it, to take in the rig. */
const PIVOT_HEIGHT = 1.85;
const LOOKS_UP = 0.28;

/** Draws a {@link World}. */
export class Picture {
  readonly #renderer: WebGLRenderer;
  readonly #composer: EffectComposer;

  readonly #scene = new Scene();
  readonly #camera = new PerspectiveCamera(62, 1, 0.2, 1.5 * HORIZON_METRES);
  readonly #lighting = new Lighting();
  readonly #crowd = new Crowd(this.#lighting);
  readonly #quality: Quality;
  #scenery: Scenery | undefined;
  #height = 0;

  constructor(canvas: HTMLCanvasElement, quality?: number) {
    this.#quality = new Quality(quality);
    this.#renderer = new WebGLRenderer({ canvas, powerPreference: "high-performance" });
    this.#renderer.toneMapping = ACESFilmicToneMapping;
    this.#composer = new EffectComposer(this.#renderer, new WebGLRenderTarget(1, 1, { type: HalfFloatType }));
    const bloom = new UnrealBloomPass(new Vector2(), 0.32, 0.6, 0.75);
    [new RenderPass(this.#scene, this.#camera), bloom, new OutputPass()].forEach((it) =>
      this.#composer.addPass(it),
    );
    this.#camera.up.set(0, 0, 1);
    this.#scene.add(this.#crowd);
    this.#fit();
    addEventListener("resize", () => this.#fit());
  }

  draw(world: World, look: Look, beat: number, seconds: number): void {
    if (!world.venue || !world.me) return;
    if (this.#quality.judge(seconds)) this.#fit();
    if (this.#scenery?.venue !== world.venue) {
      this.#scenery?.strike();
      this.#scene.add((this.#scenery = new Scenery(world.venue, this.#lighting)));
    }
    this.#follow(world.me, world.ground, look, seconds);
    this.#lighting.advance(beat);
    this.#scenery.grounds.surround(this.#camera.position);
    this.#scenery.lamps.advance(this.#camera.position);
    this.#crowd.advance(world, beat, seconds);
    this.#crowd.pose(world, this.#scenery.stage.band, this.#camera);
    this.#composer.render();
  }

  #follow(me: Person, ground: World["ground"], { yaw, pitch, distance }: Look, seconds: number): void {
    const way = (tilt: number) =>
      new Vector3(Math.cos(yaw) * Math.cos(tilt), Math.sin(yaw) * Math.cos(tilt), Math.sin(tilt));
    this.#height = mix(this.#height, me.z - 1.3 * me.recline, closing(seconds, 0.3));
    const eye = this.#camera.position.set(me.x, me.y, this.#height + PIVOT_HEIGHT);
    eye.addScaledVector(way(-pitch), -distance);
    eye.z = Math.max(eye.z, (ground?.floorAt(eye.x, eye.y) ?? 0) + 0.4);
    // From far back the player is kept in the middle.
    this.#camera.lookAt(way(LOOKS_UP * Math.min(1, 12 / distance) - pitch).add(eye));
    this.#camera.updateMatrixWorld();
  }

  #fit(): void {
    const { mostPixels, samples, fineWithin, farShare } = this.#quality.grade;
    const scale = Math.min(devicePixelRatio, Math.sqrt(mostPixels / (innerWidth * innerHeight)));
    const [width, height] = [Math.ceil(innerWidth * scale), Math.ceil(innerHeight * scale)];
    for (const target of [this.#composer.renderTarget1, this.#composer.renderTarget2]) {
      Object.assign(target, { samples }).dispose();
    }
    this.#renderer.setSize(width, height, false);
    this.#composer.setSize(width, height);
    Object.assign(this.#crowd, { fineWithin, farShare });
    Object.assign(this.#camera, {
      aspect: width / height,
      fov: width < height ? 78 : 62,
    }).updateProjectionMatrix();
  }
}

/** All that depends on the venue's plan, which an operator can change during the show. */
class Scenery extends Group {
  readonly venue: Venue;
  readonly stage: Stage;
  readonly grounds: Grounds;
  readonly lamps: Lamps;

  constructor(venue: Venue, lighting: Lighting) {
    super();
    [this.venue, this.stage, this.grounds] = [
      venue,
      new Stage(venue, lighting),
      new Grounds(venue, lighting),
    ];
    this.lamps = new Lamps(lighting, this.stage, this.grounds.lanterns);
    this.add(this.stage, this.grounds, this.lamps, new TerrainView(venue.terrain, lighting));
  }

  strike(): void {
    this.removeFromParent();
    this.traverse((it) => it instanceof Mesh && (it.geometry.dispose(), it.material.dispose()));
  }
}
