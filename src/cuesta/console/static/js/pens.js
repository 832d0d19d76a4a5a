// The fences of penned animals. The API gives them only in each collar's plan.

/** Return { version, geometry, collars } for each pen. A version's fence never changes, so it is loaded once. */
export async function loadPens(api, collars, previousPens = []) {
  const pensByVersion = new Map();
  for (const collar of collars.filter((each) => each.is_penned)) {
    const version = collar.due_version;
    const geometry = previousPens.find((pen) => pen.version === version)?.geometry;
    if (!pensByVersion.has(version)) pensByVersion.set(version, { version, geometry, collars: [] });
    pensByVersion.get(version).collars.push(collar);
  }

  async function loadGeometry(pen) {
    // After a failure, such as that of a collar that was just retired, the next message tries again.
    const plan = await api.get(["collars", pen.collars[0].dev_eui, "plan"]).catch(() => null);
    if (plan?.current?.is_individual) pen.geometry = plan.current.edit.geometry;
  }

  const pens = [...pensByVersion.values()];
  await Promise.all(pens.filter((pen) => pen.geometry === undefined).map(loadGeometry));
  return pens;
}
