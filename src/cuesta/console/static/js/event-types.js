// The events that are meant for people. Those about single edits are for programs.

import { translate } from "./i18n.js";

export const EVENT_TYPES = {
  animal_outside: { tone: "bad", label: translate("An animal escapes") },
  animal_motionless: { tone: "bad", label: translate("An animal has stopped moving") },
  pulse_limit_reached: { tone: "bad", label: translate("A collar reaches its pulse limit") },
  many_pulses: { tone: "waiting", label: translate("An animal gets many pulses") },
  animal_unfenced: { tone: "bad", label: translate("No fence holds an animal") },
  ranch_released: { tone: "bad", label: translate("Emergency release") },
  animal_not_entered: { tone: "waiting", label: translate("An animal has not entered its fence") },
  collar_overdue: { tone: "bad", label: translate("A move is late") },
  move_delayed: { tone: "waiting", label: translate("A move will take over an hour") },
  move_at_risk: { tone: "waiting", label: translate("A move will not be stored in time") },
  collars_off_plan: { tone: "bad", label: translate("Collars are about to leave their plan") },
  hazard_conflict: { tone: "bad", label: translate("A fence touches a new hazard") },
  animal_straggling: { tone: "waiting", label: translate("An animal stays behind its herd") },
  herd_ready: { tone: "good", label: translate("A herd is ready") },
  collar_silent: { tone: "waiting", label: translate("A collar goes silent") },
  battery_low: { tone: "waiting", label: translate("A battery is low") },
  gateway_silent: { tone: "bad", label: translate("A gateway goes down") },
  gateway_recovered: { tone: "good", label: translate("A gateway works again") },
  notification_failing: { tone: "bad", label: translate("Someone's notifications are not arriving") },
};
