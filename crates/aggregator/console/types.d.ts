// The parts of the API's replies that the console reads. /openapi.json has all of them.

interface Aggregate {
  id: number;
  window_start: number;
  window_end: number;
  partial: boolean;
  stale: boolean;
  revision: number;
  frequency_hz: number | null;
  power_w: number;
  devices: number;
  enrolled: number;
  frequency_sum_mhz: number;
}

interface Region extends Aggregate {
  epoch: number;
  controller: number | null;
  activation: number | null;
  basis: string | null;
  armed: boolean;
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
}

interface Status {
  nodes: ClusterNode[];
  regions: Region[];
  one_copy: number[];
  emergency_stop: boolean;
  losses: { at: number; feeders: number[] }[];
  loop_time: { total_ms: number; sense_ms: number; fan_out_ms: number; downlink_ms: number } | null;
}

interface Placement {
  region: number;
  limit_w: number;
  owner: number;
  copy: number;
}

interface LoggedCommand {
  time: number;
  region: number;
  activation: number;
}
