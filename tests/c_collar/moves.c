/* The library, and the acceptance and activation of moves. */
#include "collar.h"

void add_to_library(Fence fence) {
    if (!fence.ring_count && !DEFECT(library_holds_removals)) return;
    int capacity = capabilities.library_size - DEFECT(library_size_off_by_one), index = 0;
    while (index < flash.library_count &&
           (DEFECT(library_holds_duplicates) || !are_fences_equal(&flash.library[index], &fence)))
        index++;
    if (DEFECT(library_is_fifo) && index < flash.library_count) return;
    if (index == capacity) index--;
    else if (index == flash.library_count) flash.library_count++;
    memmove(flash.library + 1, flash.library, index * sizeof(Fence));
    flash.library[0] = fence;
}

static bool is_due(const Move *move) {
    if (!move->has_time) return true;
    if (!ram.has_valid_time && !DEFECT(uses_invalid_clock)) return DEFECT(activates_without_valid_time);
    if (DEFECT(compares_time_as_signed)) return (int32_t)ram.clock >= (int32_t)move->time;
    if (DEFECT(skips_activation_a_day_late) && ram.clock - move->time > 86400) return false;
    return ram.clock - DEFECT(activates_one_second_late) >= move->time;
}

static void activate_move(const Move *move) {
    if (!are_fences_equal(&move->fence, &flash.active.fence) || DEFECT(equal_fence_resets_enforcement))
        switch_fence(move);
    if (DEFECT(equal_fence_ends_runs)) memset(ram.runs, 0, sizeof ram.runs);
    flash.active = *move;
    secure_element.highest_version = move->version;
    if (DEFECT(receipt_covers_actual_activation_time) && move->has_time) flash.active.time = ram.clock;
    if (DEFECT(activation_starts_acknowledging)) start_acknowledging();
    if (!DEFECT(activation_keeps_tag_counter)) ram.tag_counter = 12;
    if (!DEFECT(activation_makes_no_receipt_pending)) raise_receipt_counts();
}

/* Return the length of the prefix of `moves` that is due, by the clock or by a version of at most `due_version`. */
static int count_due_moves(const Move *moves, int move_count, uint32_t due_version) {
    int count = 0;
    while (count < move_count && (moves[count].version <= due_version || is_due(&moves[count]))) count++;
    return count;
}

/* Activate the first `due_count` of `moves`, and replace the stored moves with the others. */
static void apply_moves(const Move *moves, int move_count, int due_count) {
    for (int i = 0; i < due_count; i++)
        if (!DEFECT(activates_only_last_due_move) || i == due_count - 1) activate_move(&moves[i]);
    flash.stored_count = move_count - due_count;
    memmove(flash.stored, moves + due_count, flash.stored_count * sizeof(Move));
}

void activate_stored_moves(uint32_t due_version) {
    int due_count = count_due_moves(flash.stored, flash.stored_count, due_version);
    if (DEFECT(activates_only_first_due_move)) due_count = MIN(due_count, 1);
    apply_moves(flash.stored, flash.stored_count, due_count);
}

uint32_t get_stored_version(void) { return flash.stored_count ? flash.stored[flash.stored_count - 1].version : 0; }

bool accept_body(const Body *body) {
    static Move moves[MAX_PLAN_SIZE + 1 + MAX_BODY_MOVES];
    memcpy(moves, flash.stored, body->kept_count * sizeof(Move));
    memcpy(moves + body->kept_count, body->moves, body->move_count * sizeof(Move));
    int move_count = body->kept_count + body->move_count;
    uint32_t due_version = body->has_due_flag && !DEFECT(ignores_due_flag) ? body->moves[0].version : 0;
    int due_count = count_due_moves(moves, move_count, due_version);
    int remaining_count = DEFECT(plan_size_counts_due_moves) ? move_count : move_count - due_count;
    bool fits_plan = remaining_count <= capabilities.plan_size + DEFECT(plan_size_off_by_one);

    for (int i = body->kept_count; i < move_count && (fits_plan || DEFECT(rejected_plan_changes_library)); i++)
        if (i < due_count || !DEFECT(library_omits_stored_moves)) add_to_library(moves[i].fence);
    if (!fits_plan) return false;

    if (!DEFECT(accepted_body_keeps_dispersal)) ram.group.dispersal_counter = 0;
    int previous_stored_count = flash.stored_count;
    apply_moves(moves, move_count, due_count);
    if (DEFECT(keeps_cancelled_move) && !flash.stored_count) flash.stored_count = previous_stored_count;
    if (DEFECT(storing_raises_highest_version)) secure_element.highest_version = moves[move_count - 1].version;
    return true;
}
