import { HEADROOM } from "quayside-client";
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
import { Eye, type Look } from "../play/eye.js";
import type { Focus } from "../play/far-crowd.js";
import { Pose } from "../play/people.js";
import type { Place } from "../play/people.js";
import type { Moment } from "../play/show.js";
import type { StagePlan } from "../play/stage-plan.js";
import type { World } from "../play/world.js";
import { Crowd } from "./crowd.js";
import { Grounds, HORIZON_METRES } from "./grounds.js";
import { Instruments } from "./instruments.js";
import { Lamps } from "./lamps.js";
import { Lighting } from "./lighting.js";
import { Props } from "./props.js";
import { Quality } from "./quality.js";
import { Stage } from "./stage.js";
import { TerrainView } from "./terrain.js";

const OUTER_WALL_METRES = 1.2;
/** Where a spectator's camera starts: out from the stage, and up. */
const GANTRY = { out: 32, up: 9 };

export interface Steering {
  look: Look;
  /** Right, ahead and up, for a free camera. */
  thrust: number[];
}

/** Draws a {@link World}. */
export class Picture {
  readonly eye = new Eye();
  readonly #renderer: WebGLRenderer;
  readonly #composer: EffectComposer;

  readonly #scene = new Scene();
  readonly #camera = new PerspectiveCamera(62, 1, 0.2, 1.5 * HORIZON_METRES);
  readonly #lighting = new Lighting();
  readonly #crowd = new Crowd(this.#lighting);
  readonly #instruments = new Instruments(this.#lighting);
  readonly #props = new Props();
  readonly #quality: Quality;
  #scenery: Scenery | undefined;

  constructor(canvas: HTMLCanvasElement, quality?: number) {
    this.#quality = new Quality(quality);
    this.#renderer = new WebGLRenderer({ canvas, powerPreference: "high-performance" });
    this.#renderer.toneMapping = ACESFilmicToneMapping;
    this.#composer = new EffectComposer(this.#renderer, new WebGLRenderTarget(1, 1, { type: HalfFloatType }));
    const bloom = new UnrealBloomPass(new Vector2(), 0.32, 0.6, 0.75);
    [new RenderPass(this.#scene, this.#camera), bloom, new OutputPass()].forEach((it) =>
      this.#composer.addPass(it),
    );
    this.#renderer.info.autoReset = false;
    this.#scene.add(this.#crowd, this.#instruments, this.#props);
    this.#fit();
    addEventListener("resize", () => this.#fit());
  }

  get isShowing(): boolean {
    return this.#scenery !== undefined && !Number.isNaN(this.eye.x);
  }

  get focus(): Focus {
    const { x, y, z, yaw, tilt } = this.eye;
    return { x, y, z, yaw, tilt, metres: this.#quality.grade.coarseWithin };
  }

  /** Of the last picture. `people` has how many were drawn at each level of detail. */
  get figures(): { triangles: number; calls: number; people: number[] } {
    const { triangles, calls } = this.#renderer.info.render;
    return { triangles, calls, people: this.#crowd.counts };
  }

  draw(world: World, moment: Moment, steering: Steering, seconds: number): void {
    const { venue, stage, me } = world;
    if (!venue || !stage || !(me || world.isSpectator)) return;
    if (this.#quality.judge(seconds)) this.#fit();
    if (this.#scenery?.venue !== venue) {
      this.#scenery?.strike();
      this.#scene.add((this.#scenery = new Scenery(venue, stage, this.#lighting)));
    }
    this.#aim(world, this.#scenery, steering, seconds);
    this.#lighting.advance(moment, seconds, world.gamesState);
    this.#scenery.grounds.surround(this.#camera.position);
    this.#scenery.lamps.advance(this.#camera.position);
    this.#crowd.pose(world, this.#camera, this.#quality.grade.fineWithin);
    this.#instruments.hand(world, stage.facing);
    this.#props.place(world, this.#lighting);
    this.#renderer.info.reset();
    this.#composer.render();
  }

  /** In the page's pixels. What is behind the camera is put far off the side that it is nearer to. */
  project({ x, y, z }: Place): { x: number; y: number } {
    const at = new Vector3(x, y, z).applyMatrix4(this.#camera.matrixWorldInverse);
    if (at.z > -0.2) return { x: Math.sign(at.x) * 1e4, y: innerHeight / 2 };
    at.applyMatrix4(this.#camera.projectionMatrix);
    return { x: ((1 + at.x) * innerWidth) / 2, y: ((1 - at.y) * innerHeight) / 2 };
  }

  #aim({ me, ground, stage }: World, scenery: Scenery, { look, thrust }: Steering, seconds: number): void {
    const [{ eye }, [width, depth]] = [this, scenery.venue.size];
    const skyline = (x: number, y: number, z: number) => {
      const isOutside = x < 0 || y < 0 || x > width || y > depth;
      const floor = isOutside
        ? OUTER_WALL_METRES
        : (ground!.floorUnder(x, y, z - HEADROOM) ?? scenery.wallHeight);
      return Math.max(floor, scenery.stage.heightAt(x, y));
    };
    if (me) {
      eye.follow({ x: me.x, y: me.y, z: me.z - (me.pose & Pose.surfing ? 1.3 : 0) }, look, skyline, seconds);
    } else {
      const { x, y, z, facing } = stage!;
      if (Number.isNaN(eye.x)) {
        [eye.x, eye.y, eye.z] = [
          x + GANTRY.out * Math.cos(facing),
          y + GANTRY.out * Math.sin(facing),
          z + GANTRY.up,
        ];
      }
      eye.fly(thrust, look, skyline, seconds);
    }
    this.#camera.position.copy(eye);
    this.#camera.rotation.set(Math.PI / 2 + eye.tilt, 0, eye.yaw - Math.PI / 2, "ZXY");
    this.#camera.updateMatrixWorld();
  }

  #fit(): void {
    const { mostPixels, samples } = this.#quality.grade;
    const scale = Math.min(devicePixelRatio, Math.sqrt(mostPixels / (innerWidth * innerHeight)));
    const [width, height] = [Math.ceil(innerWidth * scale), Math.ceil(innerHeight * scale)];
    for (const target of [this.#composer.renderTarget1, this.#composer.renderTarget2]) {
      Object.assign(target, { samples }).dispose();
    }
    this.#renderer.setSize(width, height, false);
    this.#composer.setSize(width, height);
    Object.assign(this.#camera, {
      aspect: width / height,
      fov: width < height ? 78 : 62,
    }).updateProjectionMatrix();
    this.#lighting.uniforms.pixelAngle.value = (this.#camera.fov * Math.PI) / 180 / height;
  }
}

/** All that depends on the venue's plan, which an operator can change during the show. */
class Scenery extends Group {
  readonly venue: Venue;
  readonly stage: Stage;
  readonly grounds: Grounds;
  readonly lamps: Lamps;
  /** A terrain's walls have no top. They are taken to rise this high: well over its highest floor. */
  readonly wallHeight: number;

  constructor(venue: Venue, stage: StagePlan, lighting: Lighting) {
    super();
    [this.venue, this.stage, this.grounds] = [
      venue,
      new Stage(stage, lighting),
      new Grounds(venue, lighting),
    ];
    this.wallHeight = venue.terrain.slabs.reduce((most, it) => Math.max(most, it.height), 0) + 5;
    this.lamps = new Lamps(lighting, this.stage, this.grounds.lanterns);
    this.add(this.stage, this.grounds, this.lamps, new TerrainView(venue.terrain, lighting));
  }

  strike(): void {
    this.removeFromParent();
    this.traverse((it) => it instanceof Mesh && (it.geometry.dispose(), it.material.dispose()));
  }
}
