// The parts of the API's replies that the console reads. /openapi.json has all of them.

interface Aggregate {
  id: number;
  window_start: number;
  window_end: number;
  partial: boolean;
  stale: boolean;
  time_unsure: boolean;
  revision: number;
  frequency_hz: number | null;
  power_w: number;
  devices: number;
  enrolled: number;
  median_hz: number | null;
  median_partial: boolean;
  following: number | null;
  headroom_coverage: number | null;
  headroom_partial: boolean | null;
  reserve_up_w: number | null;
  reserve_down_w: number | null;
  asked_w: number | null;
  delivered_w: number | null;
}

/** Several regions' windows as one. */
interface Total extends Aggregate {
  /** The share of the devices for which it is also known what they were asked. */
  asked_coverage: number | null;
}

type LoadMark = "overloaded" | "at_risk" | "in_doubt" | "unknown";

interface MarkedLoad {
  feeder: number;
  mark: LoadMark;
}

interface Region extends Aggregate {
  epoch: number;
  controller: number | null;
  activation: number | null;
  basis: string | null;
  armed: boolean;
  command_frequency_hz: number | null;
  dispatch: {
    power_w: number;
    until: number;
    ramp_s: number;
    streamed: boolean;
    test: object | null;
    clamped_to_w: number | null;
  } | null;
  schedule: {
    in_force: boolean;
    missed: boolean;
    unconfirmed: boolean;
    next_shortfall: object | null;
  } | null;
  setpoint: { activation: number; until: number } | null;
  held_devices: number;
  not_following: boolean;
  unreachable: boolean;
  commands_stale: boolean;
  disagreeing_feeders: { feeder: number; median_hz: number }[];
  capped_feeders: number[];
  marked_loads: MarkedLoad[] | null;
  energy: { endurance_up_min: number; endurance_down_min: number } | null;
  withheld_feeders: {
    disagreeing: number;
    limited: number;
    capped: number;
    marked: Record<LoadMark, number>;
  } | null;
  dispatch_missed: boolean;
  dispatch_unconfirmed: boolean;
  limited_feeders: { feeder: number }[];
}

interface ClusterNode {
  role: string;
  id: number;
  state: "up" | "down" | "draining";
  site: string;
  public: string | null;
  pid: number | null;
  leader: boolean;
  regions: number[];
  feeders: number;
  gauges: Record<string, number>;
}

interface Gap {
  region: number;
  from: number;
  to: number;
  cause: "off" | "deleted" | "unknown";
}

interface Settings {
  emergency_stop: boolean;
  regions: { id: number; armed: boolean; droop: { deadband_mhz: number; full_mhz: number } }[];
  limit_w_per_device: number;
  feeder_limits_w: Record<string, number>;
}

interface Status {
  /** From the reply's header. */
  time: number;
  map_version: number;
  nodes: ClusterNode[];
  regions: Region[];
  one_copy: number[];
  no_copy: number[];
  restored_to: number | null;
  roster_recovery: string | null;
  roster_lost: boolean;
  roster_unsure: boolean;
  roster_doubted_until: number | null;
  emergency_stop: boolean;
  settings_stale: boolean;
  losses: { at: number; feeders: number[]; possible: boolean; contested: boolean }[];
  loop_time: {
    total_ms: number;
    sense_ms: number;
    command_ms: number;
    fan_out_ms: number;
    downlink_ms: number;
  } | null;
}

interface Placement {
  region: number;
  limit_w: number;
  owner: number;
  copy: number;
  relays: number[];
}

interface LoggedCommand {
  time: number;
  region: number;
  /** Null where it is withheld from a viewer. */
  activation: number | null;
}

/** All that the page knows of the present. */
/** Whether the token may give orders for a region, or without one for the whole fleet. */
type MayOrder = (region?: number) => boolean;

interface Picture {
  status: Status | null;
  settings: Settings | null;
  orders: OrderInForce[];
  feeders: Aggregate[];
  placements: Placement[];
  stoppedBy: string;
}

/** One step of the charts. */
interface Point {
  start: number;
  end: number;
  window: Total | null;
  /** A region's window may exist, and the page doesn't have it. */
  lacking: boolean;
  activation: number | null;
  someCommanded: boolean;
  withheld: boolean;
  loop: number | null;
}

/** What the page asks the operator, and then posts. A later order on the same `subject` replaces it. */
interface Order {
  subject: string;
  verb: string;
  what: string;
  /** What holds for every such order. The cluster's preview says the rest. */
  note?: string;
  path: string;
  body?: BodyInit;
  /** It is a stop or a disarming, which can be given without a preview. */
  halts?: boolean;
}

interface Preview {
  map_version: number;
  consequences: string[];
  warnings: string[];
  /** The reply's cluster time, and when the reply came by the page's own clock. */
  time: number;
  heardAt: number;
}

interface OrderInForce {
  kind: string;
  region: number | null;
  feeder: number | null;
  value: string;
  until: number | null;
  suspended_by: string | null;
}

interface AuditEntry {
  number: number;
  time: number;
  who: string;
  order: string;
}

interface Commitment {
  region: number;
  product: string;
  from: number;
  until: number;
  mw: number;
  trigger_hz?: number | null;
  hold_s?: number | null;
}

interface Schedule {
  commitments: Commitment[];
  shortfalls: { region: number; from: number; until: number; up_w: number; down_w: number }[];
  unchecked_regions: number[];
  settings_stale: boolean;
}
