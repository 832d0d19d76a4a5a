/* Containment, handovers and corrections. */
#include "collar.h"

enum { PROBE_COUNT = 8, GAP_DISTANCE = 3, MARGIN_DISTANCE = 12 };

static bool is_predecessor(const Fence *fence, const Move *move) {
    uint32_t fingerprint = compute_fingerprint(fence);
    if (!move->reference_count) return fingerprint == move->handover;
    for (int i = 0; i < MIN(move->reference_count, DEFECT(matches_only_15_references) ? 15 : MAX_REFERENCES); i++)
        if (move->references[i] == (fingerprint & 0xffff)) return true;
    return DEFECT(set_matches_every_fence);
}

/* Start a handover from the active fence to the fence of `move`, or clear the enforcement state. */
void switch_fence(const Move *move) {
    OpenFence listed[1 + MAX_OPEN_FENCES] = {{flash.active.fence, flash.armed_zones}};
    if (DEFECT(open_fence_loses_armed_zones)) listed[0].armed_zones = 0;
    memcpy(listed + 1, flash.open, flash.open_count * sizeof(OpenFence));
    bool is_listed = DEFECT(skips_handover_fingerprint_check);
    int open_count = 0;
    for (int i = 0; i <= flash.open_count; i++) {
        if (!i || !DEFECT(handover_matches_only_active_fence))
            is_listed |= is_predecessor(&listed[i].fence, move);
        if (!are_fences_equal(&listed[i].fence, &move->fence) || DEFECT(new_fence_stays_open))
            listed[open_count++] = listed[i];
    }
    if (DEFECT(keeps_one_open_fence)) open_count = 1;
    if (DEFECT(correction_closes_at_activation) && move->is_correction) open_count = 1;
    if (DEFECT(truncates_open_fences)) open_count = MIN(open_count, MAX_OPEN_FENCES);

    bool starts_handover = move->has_handover && is_listed &&
                           (flash.has_entered || DEFECT(handover_starts_before_entry)) &&
                           (move->fence.ring_count || DEFECT(removal_starts_handover)) &&
                           open_count <= MAX_OPEN_FENCES - DEFECT(open_fence_limit_off_by_one);
    flash.open_count = starts_handover ? open_count : 0;
    memcpy(flash.open, listed, flash.open_count * sizeof(OpenFence));
    if (!starts_handover && !DEFECT(activation_keeps_entered)) flash.has_entered = false;
    if (!DEFECT(new_fence_inherits_armed_zones)) flash.armed_zones = 0;
    if (!DEFECT(activation_keeps_runs)) memset(ram.runs, 0, sizeof ram.runs);
}

static void compute_probes(Point position, int distance, Point *probes) {
    int degrees = MIN(abs(position.y) / 100000, DEFECT(probe_latitude_is_not_capped) ? 89 : 80);
    if (DEFECT(probes_ignore_southern_latitude) && position.y < 0) degrees = 0;
    int east = distance * (32400 + degrees * degrees) / (32400 - 4 * degrees * degrees);
    if (DEFECT(probes_ignore_latitude)) east = distance;
    for (int i = -1; i <= 1; i++)
        for (int j = -1; j <= 1; j++) {
            int north = DEFECT(omits_diagonal_probes) && i ? 0 : distance;
            if (i || j) *probes++ = (Point){reduce_longitude(position.x + i * east), position.y + j * north};
        }
}

/* Return a bitmap of the probes at `distance` from `position` that are inside `fence`. */
static unsigned find_probes_inside(const Fence *fence, Point position, int distance) {
    Point probes[PROBE_COUNT];
    compute_probes(position, distance, probes);
    unsigned bitmap = 0;
    for (int i = 0; i < PROBE_COUNT; i++) bitmap |= is_inside(fence, probes[i]) << i;
    return bitmap;
}

static bool is_in_armed_zone(const OpenFence *candidate, Point position) {
    for (int i = 1; i < candidate->fence.ring_count; i++) {
        Fence zone = extract_ring(&candidate->fence, i);
        bool is_armed = candidate->armed_zones >> i & 1 || DEFECT(arms_zones_immediately);
        if (is_armed && is_inside(&zone, position)) return true;
    }
    return false;
}

static bool is_permitted(Point position) {
    const OpenFence active = {flash.active.fence, flash.armed_zones};
    int adjacent_count = 0, distance = GAP_DISTANCE + DEFECT(gap_distance_off_by_one);
    for (int i = 0; i <= flash.open_count; i++) {
        const OpenFence *candidate = i ? &flash.open[i - 1] : &active;
        if (is_inside(&candidate->fence, position)) return true;
        if (is_in_armed_zone(candidate, position)) return false;
        if (DEFECT(bridges_gap_only_to_first_open_fence) && i > 1) continue;
        adjacent_count += find_probes_inside(&candidate->fence, position, distance) != 0;
    }
    return adjacent_count >= (DEFECT(bridges_gap_with_one_fence) ? 1 : 2) && !DEFECT(never_bridges_gap);
}

static bool is_in_any_zone(const Fence *fence, Point position) {
    const OpenFence all_zones_armed = {*fence, DEFECT(tolerance_tests_only_first_zone) ? 2u : ~0u};
    return is_in_armed_zone(&all_zones_armed, position);
}

static bool is_within_fix_error(const Fence *fence, Point position) {
    int error_m = DEFECT(tolerance_ignores_fix_error) ? 1 : ram.fix_error_m + DEFECT(tolerance_error_off_by_one);
    for (int k = DEFECT(tolerance_tests_only_outermost_probes) ? error_m : 1; k <= error_m; k++)
        if (find_probes_inside(fence, position, 2 * k - DEFECT(tolerance_distance_off_by_one))) return true;
    return false;
}

static bool is_tolerated(Point position) {
    if (ram.last_containment != CONTAINED && !(DEFECT(tolerates_after_escape) && ram.last_containment == ESCAPED))
        return false;
    bool is_near = false;
    for (int i = 0; i <= flash.open_count; i++) {
        const Fence *fence = i ? &flash.open[i - 1].fence : &flash.active.fence;
        bool skips_zones = i ? DEFECT(tolerates_zones_of_open_fence) : DEFECT(tolerates_zones_of_active_fence);
        if (is_in_any_zone(fence, position) && !skips_zones) return false;
        if (i ? DEFECT(tolerance_tests_only_first_open_fence) && i > 1 : DEFECT(tolerance_omits_active_fence)) continue;
        is_near |= is_within_fix_error(fence, position);
    }
    return is_near;
}

static bool is_contained(Point position) {
    if (flash.open_count) return is_permitted(position) || is_tolerated(position);
    return is_inside(&flash.active.fence, position) || (DEFECT(tolerates_without_handover) && is_tolerated(position));
}

/* Extend or end `run` with the current fix, and return whether it is complete. */
static bool update_run(Run *run, bool is_satisfied) {
    if (!is_satisfied) {
        if (!DEFECT(run_counts_nonconsecutive_fixes)) run->fix_count = 0;
        return false;
    }
    int64_t now = DEFECT(run_uses_clock) ? ram.clock : ram.timer;
    if (!run->fix_count++) run->started_at = now;
    return run->fix_count >= (DEFECT(run_completes_at_second_fix) ? 2 : 3) &&
           (now - run->started_at >= 60 + DEFECT(run_duration_off_by_one) || DEFECT(run_ignores_duration));
}

/* Return a bitmap of the probes at `distance` from `position` that are inside one of the first `count` open fences. */
static unsigned find_open_probes(int count, Point position, int distance) {
    unsigned bitmap = 0;
    for (int i = 0; i < count; i++) bitmap |= find_probes_inside(&flash.open[i].fence, position, distance);
    return bitmap;
}

static void update_handover(Point position) {
    const Fence *active = &flash.active.fence;
    int distance = MARGIN_DISTANCE - DEFECT(margin_off_by_one);
    for (int i = 1; i < active->ring_count && !DEFECT(never_arms_zones); i++) {
        Fence zone = extract_ring(active, i);
        if (DEFECT(arms_only_first_zone) && i > 1) break;
        if (DEFECT(disarms_zone_when_run_ends)) flash.armed_zones &= ~(1u << i);
        bool is_near = find_probes_inside(&zone, position, distance) && !DEFECT(arms_zone_without_margin);
        if (update_run(&ram.runs[i], !is_near && !is_inside(&zone, position))) flash.armed_zones |= 1u << i;
    }
    int tested_count = DEFECT(margin_tests_only_first_open_fence) ? 1 : flash.open_count;
    unsigned open_probes = find_open_probes(tested_count, position, distance);
    if (DEFECT(margin_applies_to_every_edge)) open_probes = 0xff;
    if (DEFECT(handover_ends_without_margin)) open_probes = 0;
    bool has_passed_margin = !(open_probes & ~find_probes_inside(active, position, distance));
    if (update_run(&ram.runs[0], has_passed_margin && is_inside(active, position))) {
        flash.open_count = 0;
        if (!DEFECT(handover_end_keeps_armed_zones)) flash.armed_zones = 0;
    }
}

/* Return whether a correction may close every open fence but `fence`, for an animal at `position`. */
static bool can_be_only_open_fence(const Fence *fence, Point position) {
    if (!is_predecessor(fence, &flash.active) && !DEFECT(correction_skips_predecessor_check)) return false;
    if (!is_inside(fence, position) && !DEFECT(correction_skips_position_check)) return false;
    if (DEFECT(correction_needs_permitted_position) && !is_permitted(position)) return false;
    int distance = MARGIN_DISTANCE - DEFECT(correction_margin_too_small) + DEFECT(correction_margin_too_large);
    unsigned blocking_probes = find_open_probes(flash.open_count, position, distance);
    if (DEFECT(correction_margin_applies_to_every_edge)) blocking_probes = 0xff;
    blocking_probes &= ~find_probes_inside(fence, position, distance);
    if (!DEFECT(correction_margin_ignores_active_fence))
        blocking_probes &= ~find_probes_inside(&flash.active.fence, position, distance);
    return !blocking_probes || DEFECT(correction_ignores_margin);
}

static void arm_distant_zones(Point position) {
    int distance = MARGIN_DISTANCE - DEFECT(correction_zone_margin_off_by_one);
    for (int i = 1; i < flash.active.fence.ring_count; i++) {
        Fence zone = extract_ring(&flash.active.fence, i);
        bool is_in_zone = is_inside(&zone, position) && !DEFECT(correction_arms_occupied_zone);
        if (!is_in_zone && !find_probes_inside(&zone, position, distance)) flash.armed_zones |= 1u << i;
        else if (DEFECT(correction_disarms_near_zone)) flash.armed_zones &= ~(1u << i);
        if (DEFECT(correction_arms_only_first_zone)) break;
    }
}

static void apply_correction(Point position) {
    if (!flash.active.is_correction && !(DEFECT(every_set_is_a_correction) && flash.active.reference_count)) return;
    if (flash.open_count < 2 - DEFECT(corrects_with_one_open_fence) || DEFECT(ignores_correction_flag)) return;
    int index = -1;
    for (int i = 0; i < flash.open_count && !(DEFECT(correction_keeps_first_match) && index >= 0); i++)
        if (can_be_only_open_fence(&flash.open[i].fence, position)) index = i;
    if (index < 0) return;

    flash.open_count = DEFECT(correction_keeps_older_fences) ? flash.open_count - index : 1;
    memmove(flash.open, flash.open + index, flash.open_count * sizeof(OpenFence));
    if (DEFECT(correction_loses_zones_of_open_fence)) flash.open[0].armed_zones = 0;
    if (!DEFECT(correction_arms_no_zones)) arm_distant_zones(position);
    if (DEFECT(correction_ends_runs)) memset(ram.runs, 0, sizeof ram.runs);
}

static Containment find_containment(const Point *position) {
    if (!flash.active.fence.ring_count) return NO_FENCE;
    if (!position) {
        if (!DEFECT(invalid_fix_keeps_runs)) memset(ram.runs, 0, sizeof ram.runs);
        if (DEFECT(invalid_fix_clears_entered)) flash.has_entered = false;
        return NOT_ENFORCED;
    }
    if (flash.open_count) update_handover(*position);
    apply_correction(*position);
    if (is_contained(*position)) {
        flash.has_entered = true;
        return CONTAINED;
    }
    if (!flash.has_entered) return NOT_ENFORCED;
    if (DEFECT(escape_ends_handover)) flash.open_count = 0;
    if (DEFECT(escape_clears_entered)) flash.has_entered = false;
    return ESCAPED;
}

Containment process_fix(const Point *position) {
    Containment containment = find_containment(position);
    if (position || !DEFECT(invalid_fix_keeps_last_containment)) ram.last_containment = containment;
    if (DEFECT(unreported_fix_sets_area)) record_position(position);
    update_escape_count(containment, position);
    return containment;
}
